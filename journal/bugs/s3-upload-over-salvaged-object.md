# An upload over a salvaged object could be neither aborted nor completed

**Found** from a lead of an independent model tester. Both gave 500, so a sync could not repair a large object that
[a salvage had restored without metadata](s3-listing-after-salvage.md).

**Cause.** Each step decoded the object's record to see whether it is a placeholder, or refers to the upload.

**Fix.** For an abort and a completion without a condition, such an object is neither. The sweeper still keeps the parts of every other
upload of that key until the key is replaced or deleted, since the payload may list them.

**Cost.** One more read when an upload expires.

**Test.** `tests/s3/test_listing_after_salvage.py`.
