# A large put loses all its holders near a full disk

**Symptom.** A put of 30 MiB that fits once a merge has ended exits with 4, "every node that held the staged bytes failed". `test_the_rewrite_of_survivors_leaves_space_for_a_large_put` failed so in 10 of 330 runs.

**Cause.** A store counts the chunks that it has accepted since its last measurement of the file system. Each measurement reset that count, although several MiB of those chunks still waited for their writer thread.
So the store granted the same bytes twice, a write failed with `ENOSPC`, and the staged blob was dropped, on all holders at the same offset. The client's replies showed it: `kOverloaded` at 24 MiB, then `kNoSpace` at 0.

**Fix.** A measurement subtracts the unwritten bytes of blobs, as it did those of the journal. The test then passed 160 of 160 runs.
