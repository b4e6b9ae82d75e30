# A proof file that rolls back with the disk

**Found by** an independent model tester, by reading.

**Symptom.** With `--proof-file` in the data directory, a node was restored from a snapshot without a reboot. It peered with a stale voter, and a read returned the value before an acknowledged write. With the file elsewhere, the group waited.

**Cause.** The snapshot held a proof that matched it. The kernel's boot ID in the file only rules out a reboot, and nothing checked the path.

**Fix.** A node refuses to start unless that path is in tmpfs and outside the data directory. The test bed's nodes, which have `--fault-file`, are exempt: the test bed itself deletes the file in a power loss and leaves it out of a rollback.

**Test.** `tests/promises/test_proof_file.py`.
