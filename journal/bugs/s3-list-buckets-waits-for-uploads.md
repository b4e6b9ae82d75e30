# ListBuckets waited behind large uploads

**Found** from a lead of an independent model tester. With 520 buckets, it got no answer while slow uploads used up their share of the memory.

**Cause.** Above 512 buckets its reservation exceeds 256 KiB, which put it in the queue of the large transfers.

**Fix.** Such a request has a class of its own. Among the listings it would
[wait for unavailable groups](listing-fails-before-its-timeout.md), and among the small requests it could delay thumbnails.

**Cost.** Up to 1/32 of the budget in addition.

**Test.** `tests/s3/test_list_buckets_beside_uploads.py`.
