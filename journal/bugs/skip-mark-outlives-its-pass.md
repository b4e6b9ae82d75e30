# A copy kept the rank of its first pass

**Found by** reading the fix that ranks a full voter's copy by the first record that it has skipped.

**Cause.** A later pass kept that mark, however far it came. So `declare-lost` could prefer a copy with fewer writes. The mark also outlived the deletion of its group.

**Fix.** Each page that a pass installs without a skip moves the mark, and its first skip replaces it, in one mutation. Deleting a group clears it.

**Cost.** One more mutation for each page of a repeated pass.

**Test.** `WriteLimitTest.CopyRanksByTheProgressOfItsSecondPass`. It has not been shown on real processes.
