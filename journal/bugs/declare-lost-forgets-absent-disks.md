# After `declare-lost`, a disk with last copies could be destroyed

**Found by** an independent model tester of the operator's tools.

**Symptom.** A put was on A and B. A was destroyed, and B started before its disk was mounted. After `declare-lost node:A`, `safe-to-destroy` and `remove` approved B.

**Cause.** Only `trust-disks` recorded that a group had restarted without a store. A store that runs reports that itself, but an absent one cannot.

**Fix.** `declare-lost` records each absent voter and past member that it does not give up. **Cost:** such a node must return, or be declared lost, before its removal.

The same tester found that the file `replacement` is ignored once the node has started on the new disk. It stays so, since that store may by then hold data, and only the file's age could show that it is a new statement.
The node now logs that, and it and the manual name `declare-lost`, which ends the wait.

**Test.** `tests/cluster/test_declare_lost_beside_unmounted_disk.py`.
