# Puts into a re-created bucket gave 500

**Found by** an independent model tester of the clients. After another gateway had deleted and created a bucket, 28 of 40 puts failed.

**Cause.** A small put wrote under the cached bucket ID, and started again if it could remove that version. If a second put or the sweeper
had removed it first, the put could not tell whether anybody had read it before the bucket's deletion.

**Fix.** Every put looks the bucket up first, so only a deletion that overlaps it can have that result.

**Rejected.** A lookup beside the write does not order the write and the deletion. A cache that expires only shortens the window.

**Cost.** One more round trip for puts of up to 1 MiB. Concurrent requests share it, and under load it waits for up to 1 ms.

**Test.** `tests/s3/test_recreated_bucket.py`.
