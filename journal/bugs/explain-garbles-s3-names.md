# The runbook for an unreadable object could not be followed for S3

**Found by** an independent model tester who used the product as a new operator.

**Symptom.** `explain` printed `public/big-1.mp4` as `qvcmjd0cjh.2/nq5` amid binary bytes, and `restore-previous s3://...` answered "no such key".

**Cause.** Both knew only native keys. In the key of a version, each byte of the S3 key is raised by 1.

**Fix.** `explain` and `declare-lost` print `s3://BUCKET/KEY (version ID)`. `restore-previous` takes that name unless a native key has it. In a versioned bucket the previous value is the previous version, so it deletes the newest one once that is known to be lost.
`get`, `head` and `rm` stay native, since `s3://...` is a valid native key; their error now says so.

**Test.** `test_explain_names_the_versions_that_a_voter_lacks`, `test_restore_previous_takes_an_s3_name`.

**Cost.** None.
