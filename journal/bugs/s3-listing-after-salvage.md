# One salvaged object failed the listings of its bucket

**Found by** an independent model tester of the clients. After the last copy of a group lost its index, `declare-lost` restored 60 of 400
objects without metadata, and every page with one of them gave 500.

**Cause.** The listing decoded the record of each object.

**Fix.** Such an object is listed with size 0 and an empty ETag, so that a sync writes it again. Omitting it would hide a key that keeps its
bucket from being deleted. A read or a conditional write of it still gives 500 until it is deleted or replaced.

**Cost.** None.

**Test.** `tests/s3/test_listing_after_salvage.py`.
