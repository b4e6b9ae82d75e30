# Late blobs of replaced objects filled a voter

**Found by** an independent model tester of the core. A follower paused for a second while puts overwrote objects of 250 KB. With 1.5 MB live, it then held 24 MB, and stayed full for 5 minutes.

**Cause.** The chunks arrived after the entries that used and replaced their blobs, or a catch-up skipped those entries. Only the expiry released such a blob.

**Fix.** A member asks for the release within two sweeps if it holds the successful result of the blob's put, and no record with that index. The release still goes through the log.

**Not changed.** The store can still be marked full for those seconds, and then keeps the lower share until `add`. A blob whose result the group has already forgotten waits for its expiry.

**Cost.** While a group has unused blobs, each sweep visits its results. The two entries of each release come earlier.

**Test.** `tests/promises/test_late_blobs_of_replaced_objects.py`.
