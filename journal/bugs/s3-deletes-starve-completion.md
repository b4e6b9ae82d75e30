# A loop of deletes starved a completion

**Found by** model testing of the S3 gateway. Beside six clients that deleted its key, a completion failed at its timeout.

**Cause.** Each delete removed the placeholder on whose version the completion was conditional.

**Fix.** A delete reads the key first. If that is absent or a placeholder, the delete takes effect at the read and writes nothing.
Conditional puts needed [another fix](s3-conditional-puts-starve-completion.md).

**Cost.** One more read for each S3 delete of an existing object.

**Test.** `tests/s3/test_contended_completion.py`.
