# A copy onto itself undid a concurrent put

**Found by** an earlier model tester. The old bytes returned after an acknowledged put or delete.

**Cause.** The copy wrote unconditionally what it had read earlier.

**Fix.** It is conditional on the version that it read: [s3-completion.md](../s3-completion.md).

**Test.** `tests/s3/test_atomicity.py`, and the planted bug `s3_unconditional_self_copy`.
