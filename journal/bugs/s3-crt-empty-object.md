# The AWS Common Runtime could not download an empty object

**Found by** an independent model tester of the S3 gateway. Its first, ranged GET failed for good.

**Cause.** InvalidRange lacked `ActualObjectSize`.

**Fix.** The error has it, and `Content-Range: bytes */SIZE`.

**Test.** `tests/s3/test_client_quirks.py` (`test_range_error_states_the_size_of_an_empty_object`).
