# A bit that flipped in a commit stopped all monitors at their next restart

**Found by** an independent model tester of crashes, the transport, keys and limits. The empty page was a lead from reading.

**Symptom.** After a rolling restart no monitor could load the map, and `rebuild-map` refused.

**Cause.** Nothing read a commit back, and a failed checksum counted as an etcd that does not answer.

**Fix.** Every put is read back in its own transaction, and repeated if it differs: epochs, the head, chunks, snapshots and sequences. A record that is damaged all the same counts as a lost epoch, so `status` says so and `rebuild-map`
appends a snapshot. Readers trace the records back from the head, so they ignore damage before that snapshot, and a record under a wrong key. My first version failed on such a stray record, which the test with a flipped key showed,
and missed a damaged commit whose reply was lost.
`EtcdLog::Read` also pages by etcd's keys now, and refuses an empty page that announces more.

**Cost.** The reply to a commit is as large as the request.

**Tests.** `tests/cluster/test_etcd_commits.py`; `test_a_damaged_epoch_in_etcd_is_reported_and_rebuilt`; `ReplacedStoreTest.DamagedRecordIsReportedAsALostEpochAndRebuilt`.
