# A failed start made the proof file hold for a restored store

**Found by** an independent model tester of the disk proof. A store was restored from a copy of the previous boot, without its blobs, and a start failed on an address in use.
The next start counted as intact, and peered with a stale voter while the third was absent. An acknowledged write was lost.

**Cause.** The proof file named a boot count and a sequence, and the failed start raised both: it counted a boot, and journaled each absent blob.

**Fix.** Each counted boot writes a random nonce to the identity, and the proof file holds it. The file counts only if the start found that nonce on disk.
A stop record needs none, since it is restored with the store. Within one start, the proof is compared with the sequence before the repairs.

**Rejected.** Removing the proof file before a start counts its boot. A copy that was started with another proof file, or before the proof's boot, would still match.

**Cost.** The identity gains a field in its zero padding.

**Tests.** `tests/promises/test_proof_after_restored_copy.py`, and `OpenTest.CopiesWithEqualBootCountsHaveDifferentNonces`.

**Regression,** found by an independent model tester of this fix: the proof file of a build without nonces could not be decoded, so a node that crashed and was then upgraded booted as after a power cut.
Such a file now has nonce 0, as its identity has, and the first counted boot replaces both (`tests/promises/test_proof_file_without_nonce.py`).
