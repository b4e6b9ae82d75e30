# Late blobs of replaced objects filled a voter

**Found by** an independent model tester of the core. A follower paused for a second while puts overwrote objects of 250 KB. With 1.5 MB live, it then held 24 MB, and stayed full for 5 minutes.

**Cause.** The chunks arrived after the entries that used and replaced their blobs, or a catch-up skipped those entries. Only the expiry released such a blob.

**Fix.** A member asks for the release within two sweeps if it holds the successful result of the blob's put, and no record with that index. The release still goes through the log.

**Follow-up.** Another such tester noticed by reading that a release has no timestamp, so it counted as old, and a very busy group could keep its results for under 10 s. A retry
would then end with code 5, and never apply twice. Such a result no longer counts as old. `tests/promises/test_results_beside_blob_releases.py` shows this. A client whose clock is behind [has the same effect](slow-clock-shortens-result-retention.md).

**Lost requests.** The test then failed in 9 of 84 runs when 12 copies shared 4 cores. A temporary log showed that the follower had asked for the release of all 95 blobs,
and that the primary had appended 2: it drops such requests while its log is full, or while it peers. The repetition came after 37.5 s. For a replaced blob it now comes after 2.3 s, and 72 of 72
runs passed. Other unused blobs keep the long interval, since a member that cannot apply a release would add two entries for each repetition, for as long as it lags.

**Not changed.** The store can still be marked full for those seconds, and then keeps the lower share until `add`. A blob whose result the group has already forgotten waits for its expiry.

**Cost.** While a group has unused blobs, each sweep visits its results. The two entries of each release come earlier.

**Test.** `tests/promises/test_late_blobs_of_replaced_objects.py`.

**A follower that skips records.** In one run of the gate the resumed follower stayed full, 874 entries behind, and without 6 payloads; 40 runs of the same build passed afterwards. Reading the code gave a state that matches all three.
If the late blobs leave no credit for records, the catch-up installs the 6 overwrites, which free space, skips their successors, and takes no position. The results come only with the position, so the member never learned that those puts had ended,
and waited 5 minutes for the expiry. It now compares its unused blobs with the results in each last page, which it requests once a second anyway, and asks for their release.
`LateBlobTest` produces that state, and failed before. The gate's own failure has not recurred, so that it had this cause is an inference.
