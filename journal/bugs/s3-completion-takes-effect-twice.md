# A completion took effect twice, or beside an abort

**Found by** an independent model tester of the S3 gateway, an independent model tester of the other testers' untried leads and an earlier model
tester. Two overlapping or repeated completions undid a put, two part lists both succeeded, and so did a completion
and an abort.

**Cause.** An upload whose object had been written, read and replaced looked like one whose object was never written, and was reopened.

**Fix.** The change of the upload's record to "completed" is the one decision. It holds the part list and the result, is never reversed, and
precedes every use of the object: [s3-completion.md](../s3-completion.md).

**Test.** `tests/s3/test_overlapping_requests.py` (`test_overlapping_completions_undo_no_put`,
`test_exactly_one_of_a_completion_and_its_rival_succeeds`), `ConcurrencyTest.CompletionThatWasReadIsNeitherRepeatedNorAborted`.
