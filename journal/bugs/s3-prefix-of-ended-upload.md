# ListMultipartUploads returned the common prefix of an ended upload

**Found by** an independent model tester of the clients, after a gateway died in a completion.

**Cause.** An index entry can outlive its upload, and the listing read the upload's record only for entries that were no common prefix.

**Fix.** It reads the records under a common prefix until one is active.

**Attempt.** At first these reads were sequential. An independent model tester got 503 for 1,000 prefixes at a delay of 30 ms. Now the first
upload of each prefix is read concurrently (`tests/s3/test_upload_prefixes_with_delay.py`).

**Cost.** One read for each common prefix.

**Test.** `tests/s3/test_upload_listing_prefixes.py`, `KeyListingTest.UploadsAreInTheOrderOfKeysAndThenIds`.
