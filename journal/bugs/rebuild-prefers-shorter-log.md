# `rebuild-map` gave up a write although the other history had added nothing

**Found by** an independent model tester, as an [open case of an earlier fix](stale-monitor-verifies-restored-etcd.md).

**Symptom.** etcd and one holder of a write are restored, two voters boot and wait, and then the other holder returns. `rebuild-map` listed the group, and after the confirmation kept the older value.

**Cause.** It knew only where each log ends. That does not show whether the two voters have committed something that the holder lacks, so it always kept their log.

**Fix.** A booting node lists the position of the last request of each term in its log, from its results, its term ends and its tail. A log that has the newest request of another has all of its requests.
If a node with lost epochs has all requests of the chosen source and more, the group restarts from that node (`LogComparison`). The last entries would not do: the no-op of a term of the restored history is in no other log.

**Cost.** One more round of messages in such a rebuild. The group is still listed. If both histories have requests of their own, no log has all writes, and the stored history is kept as before. So it is if the source lists no request although it may have had some,
if the common one is over 128 terms old, or if a node runs an earlier release.

**Two gaps**, found by an independent model tester of this fix. An empty list meant both "unknown" and "no request", so nothing extended the log of a group that had never been written.
A node now sends `kHistoryStart` if it has all results and none is a write. And a refused request, such as the delete of an absent key, counted as a write of the restored history. The list now ends at the last request that may have changed an object.

**Tests.** `test_a_rebuild_after_the_return_of_the_holder_keeps_its_write` and `test_a_rebuild_after_a_failed_delete_keeps_the_write_of_the_holder`.

## Open: a failed delete after the results have expired

**Found by** an independent model tester of that fix. After about 135 s only the newest result is retained, and `ListLastRequests` counts it as a write, since it bounds the expired requests. A confirmed `rebuild-map` then keeps the restored log.

**Failed attempt.** Judging that result by its own code passed the test. But if the restored group had also acknowledged a put in that term, `rebuild-map` then chose the late node's log, and discarded that newer put. The change was undone.
A fix must store the position of the last expired request that changed an object, which adds to the disk format and the catch-up; it was not built.

**Test.** `tests/cluster/test_failed_delete_after_result_expiry.py`, expected to fail.
