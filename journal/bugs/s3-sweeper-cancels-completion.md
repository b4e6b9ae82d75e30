# The sweeper cancelled a dead gateway's completion

**Found by** an independent model tester of these fixes. The completion of a new key was reopened, not finished.

**Cause.** The new search for leaked placeholders ([s3-abort-leaves-parts.md](s3-abort-leaves-parts.md)) also deleted those of
running completions.

**Fix.** It skips a key that has an entry in the index of uploads.

**Test.** `SweeperTest.FinishesAnInterruptedCompletionOfANewKey`.
