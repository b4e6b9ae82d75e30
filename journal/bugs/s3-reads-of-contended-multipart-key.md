# Reads of a multipart key that was often replaced gave 503

**Found by** an independent model tester of the clients. Beside 30 clients that completed uploads of one key, 3 to 7% of ranged gets, heads with `partNumber` and GetObjectAttributes got `SlowDown` within 0.25 s.

**Cause.** The manifest is the payload of the object's record. These requests read it in a second round trip, which had to find the same version, and all 16 attempts did the same. UploadPartCopy with a range had the same defect.

**Fix.** After a conflict on a multipart object, the next attempt reads the manifest together with the record (`ObjectReader::kManifestRange`).

**Cost.** None without a conflict. After one, up to 1 MiB is read in vain if the next version is not multipart.

**Test.** `tests/s3/test_reads_of_contended_multipart_key.py`. Its writers pause at random: in phase they leave gaps, and the test passed without the fix.
