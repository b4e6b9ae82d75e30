# Wrong clocks aborted uploads and caused stale reads

**Found by** an earlier model tester and an independent model tester of the S3 gateway. A gateway whose clock was ahead aborted
every open upload, and returned an object of a deleted bucket. A node's wrong clock ended the grace period.

**Cause.** The sweeper and reads compared the wall clocks of two machines.

**Fix.** Timers count monotonic time ([s3-sweeper.md](../s3-sweeper.md)), and reads compare versions
([s3-bucket-copies.md](../s3-bucket-copies.md)).

**Test.** `SweeperTest.TimersFollowMonotonicTimeAcrossGatewaysAndIgnoreWallClocks`, and the planted bugs `s3_upload_expiry_by_clock` and
`s3_settled_object_by_clock`.
