# Three more loads starve an S3 completion

**Found by** an independent model tester of the clients and the gateway. With 30 ms syncs and a request timeout of 5 s, an unconditional completion got 503 or 500 in 5 of 5 runs of each load.
At the default 50 s, 1 of 361 completions failed beside 32 uploaders of its key (509 of 1,179 on 0244dab), and the other two loads delayed it by up to 25 s and 12 s.

**Causes,** by reading.

- Other multipart uploads: `AdvanceCompletion` counts a completion as overwritten only if the key's object has `s3.any`, which only `WriteObject` sets.
- Puts and deletes: it does so only while the put's object exists. An absent key reopens the upload.
- Puts and ListParts: any reader settles the record of an attempt that has closed the upload, and reopens it, which fails the attempt.

**Open.** No fix was built. Each changes when a completion may count as done without its write, where a mistake gives a wrong answer in place of a delay.

**Tests.** `tests/s3/test_completion_beside_other_uploads.py`, expected to fail.
