# The two releases missed each other's uploads of keys with a zero byte

**Found by** a model's review of [s3-upload-marker-zero-byte.md](s3-upload-marker-zero-byte.md). With a zero byte in the prefix,
each gateway listed only its own uploads.

**Cause.** That fix encoded such keys in the index. Old entries stayed until a sweep, and on full disks for longer.

**Fix.** The index has the format of 0244dab again, and the listing sorts. Keys that agree up to their first zero byte are adjacent, so it
reads each such run to its end and keeps one page of the lowest entries.

**Cost.** A page that starts or ends among the uploads of one key reads all their index entries.

**Test.** `tests/s3/test_mixed_upload_listing.py`, `KeyListingTest.UploadsAreInTheOrderOfKeysAndThenIds`.
