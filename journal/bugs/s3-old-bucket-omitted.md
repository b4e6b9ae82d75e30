# ListBuckets omitted a bucket of an old gateway

**Found by** model testing of a mixed fleet. While a group was unavailable, ListBuckets succeeded without a bucket that a gateway of 0244dab
had just created.

**Cause.** The first sweep marked the index as complete, although old gateways went on creating buckets without it.

**Fix.** A sweeper that finds an old sweep record, or a bucket with no copy and no index entry, writes `.s3/upgrade`. No pass that starts
while that key exists completes the index. The operator deletes it after the last old gateway has stopped.

**Attempts.** The old sweep record alone was not enough, since an old gateway first writes it after a minute. Listing the available groups
was not built: the bucket may be in the other one. Nor can a timer end the upgrade, because an idle old gateway leaves no trace.

**Cost.** One upgrade step. Until then ListBuckets needs every group, as in 0244dab. An index that is complete already stays so: an old
gateway that had neither swept nor created a bucket before the first new sweep goes unnoticed.

**Test.** `tests/s3/test_mixed_bucket_listing.py`.
