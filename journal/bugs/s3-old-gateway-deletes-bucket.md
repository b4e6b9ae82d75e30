# Old and new gateways disagreed about buckets during an upgrade

**Found by** independent model testers of the clients and of a mixed fleet.

| Symptom | Cause |
|---|---|
| A bucket that a gateway of 0244dab deleted went on taking puts. If it created the bucket again, those puts were lost | It does not revoke the copies of the bucket's record |
| Its ListBuckets gave 500 while a new gateway created or deleted a bucket | It cannot decode the records `s3.creating` and `s3.deleted` |
| With a group unavailable, ListBuckets omitted its first bucket | It had left no record before the first new sweep, which therefore completed the index |

**Fix.** While `.s3/upgrade` exists, new gateways keep buckets as 0244dab does: one decodable record, deleted by compare-and-swap, with no
copy and no index entry. The first gateway decides on that key before it writes any bucket record or sweep record. It also writes the key
if a voter last booted before the jump of the epochs, which holds after every rolling upgrade and in no new cluster with takeovers. A
creation that is delayed past the end of the upgrade has state `kUnindexed`, and the first lookup adds it to the index.

**Rejected.** Adding such a bucket to the index first: an old gateway's deletion would leave the entry, which a loss turns into a bucket.
A timer: an idle old gateway leaves no trace for any time.

**Cost.** Until the key is deleted, each bucket depends on one group, as in 0244dab. Every upgraded cluster that starts a gateway needs that
step, and so does a new one with `takeover = false`. `KeyLocation` has a new field.

**Second fix.** A model tester showed that an old gateway with neither a bucket nor a sweep went unnoticed if three voters restarted again between the end of the
nodes' upgrade and the first new gateway. Now the epoch of the jump leaves a permanent mark in the map: `read_lease_us` becomes 1, and no longer stands for a lease.
Clients of 0244dab could not decode a new field, and the epochs are random, so their range cannot carry the mark. The cost is that a cluster which starts its first gateway
long after its upgrade also gets `.s3/upgrade`. A map that had jumped before this fix has no mark, so the test of the voters' boots stays.

**Test.** `tests/s3/test_undetected_old_gateway.py`, `tests/s3/test_mixed_bucket_deletion.py`, `test_mixed_bucket_creation.py`, `test_mixed_bucket_listing.py`,
`BucketTest.CreationThatOutlastsAnUpgradeReachesTheIndexBeforeItIsVisible`.
