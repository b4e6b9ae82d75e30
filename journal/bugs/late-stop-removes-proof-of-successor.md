# A late graceful stop removed the proof file of the next process

**Found by** an independent model tester of the disk proof. A node with a hung sync got SIGTERM, and was started again on a spare disk. After a later crash it had no proof, so its group waited for an absent voter.

**Cause.** Since [the fix of interrupted stops](interrupted-stop-loses-proof.md), a node frees its address before its last sync, and unlinks the path of its proof file after it.

**Fix.** It unlinks the path only if that still has the inode which it has mapped. A replacement between those two system calls would still cost the proof, but no data.

**Test.** `tests/promises/test_proof_beside_stopping_process.py`.
