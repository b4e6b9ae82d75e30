# A store that had lost a synced batch helped to roll back an acknowledged put

**Found by** an independent model tester of the upgrade and the operator's tools, in two forms. A put was acknowledged by nodes 0 and 1, and node 0 then lost the header of that batch.

1. Node 1 started once on an empty mount point, or with a replaced disk. The group served the previous value and was clean, and node 1's intact disk lost the put when it returned.
2. During an upgrade, a primary of release 0244dab counted node 0's report while node 1 was merely down.

**Cause.** The salvage kept the store's ID, and only voided its proofs ([index-damage.md](../index-damage.md)). So a *known* loss was reported like an unproven disk, and such a report counts
once no voter is silent. Release 0244dab gave such a store a new ID, and had neither form.

**Fix.** After lost batches the store renews its ID, before the salvage is committed. It is a new member that keeps its data, under both releases' rules. `declare-lost` still restarts a group from that data. Damage to the
index alone, and a single flipped bit in the journal, keep the membership, since they show which groups they affect.

**Rejected.** Marking only the groups without later appends as damaged keeps more members. But a damaged copy ranks below every whole log in `declare-lost`, which would then prefer an older copy.

**Cost.** If a second voter is also lost, all groups of that pair wait for `declare-lost`, also those that had nothing in the batch. Nothing on the disk tells them apart.

**Tests.** `tests/promises/test_salvaged_rollback.py` and `test_mixed_salvage.py`. Two unit tests had asserted that the ID stays; they now assert that it changes exactly when batches are lost.

The loss of the whole index also renews the ID if garbage collection has removed a segment, since the replay then has gaps and a group's position may be outdated. The test of that case first expected the old ID, and failed
only under the thread sanitizer, where collection had time to run.
