# A rebuild from a node's map kept an old boot count

**Found by** reading the rebuild.

**Symptom.** After a restore of etcd, a disk that had gone back to its state at the snapshot passed as intact.

**Cause.** The ledger came from the snapshot, although the fetched map showed a later boot of that node.

**Fix.** That boot is counted. A process that registered in a lost epoch and never got a map looks the same, and becomes a new member too.

**Test.** `ReplacedStoreTest.DiskThatLacksABootOfALostEpochIsRecognized`.
