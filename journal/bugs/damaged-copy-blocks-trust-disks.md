# One damaged copy kept `trust-disks` from releasing any group

**Found by** an independent model tester of the core. After a power cut with one node absent, one group was damaged on a second node. The command failed for all 8 groups with "does not confirm that group 2 waits".

**Cause.** Peering counts a damaged copy that is no newer than an intact one, so the group was reported as waiting. The plan then took its lineage for a changed row, and failed as a whole.

**Fix.** A damaged copy is compared like one with a damaged entry: it is never the source, and if it is the newest, only its group is left out and named.

The finder damaged a batch of the journal. Such a store is now [a new member](lost-batch-counts-in-peering.md), so its groups need the absent node or `declare-lost`: `trust-disks` assumes that no disk has lost a synced write, and this one has.

**Test.** `GroupReleaseTest.CopyThatMayLackRecordsIsNeverTheSourceAndFailsNoPlan`.
