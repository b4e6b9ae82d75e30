# A node that returned after many purged deletes was silent for 35 s

**Found by** an independent model tester of the core. A group on the modeled hard disk had 120,000 small objects and one clip. 20,000 were deleted and purged while a follower was evicted. It went silent 4 s after its return, and was marked down.

**Cause.** A rebuild erased all own records before the end of a page in one step. Unless all records with blobs are cached, each erasure reads the key's entry of the index, and only the page's own keys had been prefetched.

**Fix.** One step passes at most 128 more records than the page has, and `PrefetchUnlistedRecords` first loads those that it will erase. If records are left, the catch-up keeps the page, frees its slot, erases them in later polls, and then requests the page again.

Requesting the page for each step was rejected: the prefetch of each reply would pass all earlier erasures again.

**Cost.** One more round trip for a page that lacks over 128 own records. The repeated page scans its erased range once, in one step. A step that waits for the disk is noticed up to 5 ms late.

**Test.** `tests/promises/test_return_after_purged_deletes.py`.
