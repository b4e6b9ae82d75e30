# Parallel replacements of parts ran one at a time

**Found by** an independent model tester of these fixes. With slow syncs, 120 of 400 timed out.

**Cause.** Since [s3-replaced-part-races-with-completion.md](s3-replaced-part-races-with-completion.md), each repeated its swap of
the upload's record until it won.

**Fix.** Any new version after the mark stops a completion, so the loser only checks that the upload is still open.

**Test.** `tests/s3/test_parallel_part_replacement.py`.
