# A primary that was appointed at its boot trusted its own disk

**Found by** the simulator, in 1 of 200,000 new seeds (98167430), and then reproduced on real processes.

**Symptom.** A put was acknowledged on two voters. One of them restarted with a rolled-back disk or a damaged index, and was the primary in the first map that it
received. The other had a damaged payload in that entry, and had not stored that it was committed. Peering dropped the entry and all later ones, also intact
ones, and a get returned the value before the put. That breaks P1 and P2.

**Cause.** Rule O counts an untrusted voter as a possible holder of a damaged entry, and `Peering` records in its constructor whether its own disk is untrusted.
The data service created its groups before it called `DiskTrust::Start`, and until that call every group is trusted. The unit tests appointed the primary in a later
epoch than its boot. The same record decides whether the primary retains the previous value of a blob that it lacks.

**Fix.** `DiskTrust::Start` precedes the groups, with the same group IDs. No rule, format or message changes, so the model is unchanged. All other callers of
`IsTrusted` read it after the constructors.

**Cost.** If the entry was never acknowledged, its key is now unreadable until a retry, an overwrite or `restore-previous`, as it already was under any other primary.

**Open.** An independent model tester of this fix found that it widens an outage. If an untrusted primary lacks the blob of an uncommitted overwrite, peering must retain the previous value,
and on three exhausted disks it waits for space, although both followers hold the blob. That took a second untrusted voter before; now the primary suffices (8 of 8 runs, 0 of 7 before).
Nothing is lost, so the fix stays. No repair was attempted (`tests/promises/test_absent_blob_on_full_disks.py`).

**Test.** `test_primary_that_boots_from_a_rolled_back_disk_keeps_a_damaged_entry` in `tests/promises/test_lost_write.py`.
