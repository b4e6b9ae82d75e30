# A replaced part raced with a completion

**Found by** an independent model tester of the S3 gateway, and the S3 simulator. A replacement and a completion with the old ETag both
succeeded. After a first fix, ListParts could still show a replacement that was then refused.

**Cause.** The new part's record was written first, and only afterwards was it decided whether a completion had read the old one.

**Fix.** The replacement marks the old record, raises the version of the upload's record, and only then swaps the marked version for the new
part. A completion that read the record before the mark fails on the upload's version; a later one removes the mark. So the part is visible
only once it has won. Keeping replacements in the upload's record was rejected: all would contend on one key, and the previous release would
ignore them. A replacement costs one more write and read; a first upload nothing.

**Test.** `ConcurrencyTest.CompletionNeverUsesAPartWhoseReplacementSucceededOrWasListed`. The simulator has lost its exception for such
listings.
