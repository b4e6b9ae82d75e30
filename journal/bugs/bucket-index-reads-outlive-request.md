# Reads of the bucket index went on after ListBuckets had answered

**Found by** CI: `test_answered_list_buckets_leaves_no_listing_running` failed in about 7% of its runs, also on a700a50.

**Cause.** `BucketIndex::Read` returns once 4 of 9 replicas have answered, and left the other reads running. Those of unavailable groups were repeated until their timeout, so their number grew with the rate of ListBuckets.
The test noticed it only if the two killed nodes happened to share several of those groups. It is the mistake that [the native listing](listing-fails-before-its-timeout.md) had.

**Fix.** The reads have a scope of their own, which `Read` cancels. A first attempt held that scope by value, and every read threw, since a scope must be owned by a `shared_ptr`.

**Test.** That test has a second case, which kills the pair with the most replicas. It failed 6 of 6 runs without the fix.
