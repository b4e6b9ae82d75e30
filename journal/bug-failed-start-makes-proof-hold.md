# A failed start made the proof file hold for a restored store

**Found by** an independent model tester of the disk proof. A store was restored from a copy of the previous boot, without its blobs, and a start failed on an address in use.
The next start counted as intact, and peered with a stale voter while the third was absent. An acknowledged write was lost.

**Cause.** The proof file named a boot count and a sequence, and the failed start raised both: it counted a boot, and journaled each absent blob.

**Fix.** Each counted boot writes a random nonce to the identity, and the proof file holds it. The file counts only if the start found that nonce on disk.
A stop record needs none, since it is restored with the store. Within one start, the proof is compared with the sequence before the repairs.

**Rejected.** Removing the proof file before a start counts its boot. A copy that was started with another proof file, or before the proof's boot, would still match.

**Cost.** The identity gains a field in its zero padding. A proof file of an earlier build does not count, so a node that crashes and is then upgraded boots once as after a power cut.

**Tests.** `tests/promises/test_proof_after_restored_copy.py`, and `OpenTest.CopiesWithEqualBootCountsHaveDifferentNonces`.
