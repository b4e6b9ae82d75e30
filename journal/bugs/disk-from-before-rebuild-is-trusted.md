# A disk from before a rebuild passed as the successor of its older copy

**Found by** an independent model tester of the fixes for disk proofs. A node passed `rebuild-map` on an older copy of its disk, and was later started on the original. A get then returned the value before an acknowledged put, and the third voter erased that put (P1, P2, P8).

**Cause.** The copy continued from the snapshot's boot count, and so repeated a boot count that the original had used in the lost epochs. The original's stop record then matched the ledger. The rebuild revoked only the proof of the next boot.

**Fix.** A store that made the registered boot has seen that boot's epoch, and a rebuild skips epochs. So the monitors revoke the proof of a store whose newest epoch precedes the run of its node's incarnation. It is then untrusted, as after a power cut, which the model and the simulator already have.

Raising the boot count at a rebuild was rejected: two rebuilds from one snapshot can raise two copies alike.

**A hole in that fix.** An independent model tester of that fix started the node on an empty directory before the original returned. The check covered only the current store, so the write was lost again.
It now covers former stores too. One that returns loses its proof if the monitors skipped epochs before the boot of its substitute.

**Cost.** One sync at each boot, which stores that epoch. A node that is killed before that sync loses its proof if the monitors skipped epochs before that boot.

**Test.** `test_a_disk_from_before_a_rebuild_does_not_replace_a_write`.
