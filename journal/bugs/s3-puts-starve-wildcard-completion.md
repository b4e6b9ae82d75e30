# A loop of puts starves a completion with `If-Match: *` (open)

**Found by** an independent model tester of the gateway's fixes. While other clients put different contents under its key in a loop, the completion gives 500 at its timeout, in 5 of 5 runs. Nothing is lost.

**Cause.** A put without a condition reads the intent record only if it repeats a content, because any other one supersedes a completion or breaks its condition.
But `*` stays true, and a conditional completion cannot be superseded. See [s3-conditional-puts-starve-completion.md](s3-conditional-puts-starve-completion.md).

**Not fixed,** and no fix was built. Reading the record in every put adds a read in another group to each of them.
Letting puts supersede this completion changes the argument for its linearizability, since it must have seen the key present at that point.

**Test.** `tests/s3/test_completion_with_wildcard_etag.py`, marked as a known issue.
