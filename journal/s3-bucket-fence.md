# The bucket is off the write path

This follows [s3-bucket-copies.md](s3-bucket-copies.md). The record and its copies stay; what changes is who reads them.

## Problem

Every put read its bucket's record before and after its write, from the same 8 groups. With 1 ms messages and 8 ms syncs that made a put 22 ms beside 13 natively, and at the target's peak
it would fill most of one node's core. The second read was the proof that no deletion had missed the object, so a cache alone cannot replace it, and a lease would rest on clocks.

## Options

A deletion already needs every group, for its listing. So it can afford to leave something in each, which a write tests in its own group at no cost. Only the last option was built.

| In each group | Why not |
|---|---|
| A permit for each bucket | CreateBucket writes 80,000 records, or each first put to a group takes a second write |
| A fence for each deleted bucket, which a write requires to be absent | It can never be removed, since a paused gateway may write at any later time. A test suite that deletes 10,000 buckets would leave 800 million records. |
| The same as a tombstone, with the condition "unchanged since a position" | The purge removes it safely. But a gateway needs a position for each group, from before its read of the bucket, so a lightly loaded gateway pays an extra round trip for most puts. |
| Fences and a horizon that rises when they are removed | It needs a background job, and the horizon alone does the work: |
| **A counter that deletions raise** | |

A write requires that the counter is at most the highest value that its gateway had seen, in any group, *before* it read an unflagged record of the bucket. A deletion flags the record, revokes the copies,
and then raises the counter in every group above all earlier values. So a gateway that read the record before the flag fails in every group, reads the counter, and reads the record again. Nothing has to be removed, and
a deletion that stops halfway leaves nothing to repair.

One counter would do, but then each deletion would fail one write of every gateway thread, and a streamed put cannot be repeated. With 1,024 counters, chosen by the hash of the name, that needs a
collision in the milliseconds between the put's read of the fence and its commit. A group then holds at most 1,024 records of about 100 bytes. They are group-local keys, so a split only has to keep them in both children.

Any other change of a bucket that writes must obey at once, such as enabling versioning, can use the same steps: change the record, revoke the copies, `BucketFences::Raise`.

## What else it removes

- An object is now proof that its bucket exists, so a read checks nothing, and the table of retained versions is gone. A miss reads the fence in the key's own group, not the bucket's record.
- `If-Match` and `If-None-Match: *` are conditions on the tag. The first condition of the batch asks whether the object has a tag at all; only an object of an earlier release needs the read.
- DeleteObjects starts all its deletes at once. Its queues for each group, and their probes, existed only to share 32 tasks.

The price: a delete of an absent key, or a failed condition, is now a log entry with a sync instead of a read.

## Results

[docs/performance.md](earlier-figures.md#single-writes) has the latencies. The floor is the native write, 13.7 ms, and a put is now 0.6 ms above it; 0.2.0 was 5.5 ms above it in the same runs. The fence alone removes those two reads. The tag
removes the two more of a conditional put, 7.5 ms. DeleteObjects went from 32 turns of a read and a write to one turn: 46 ms beside a floor of 16. DeleteBucket takes about 35 ms longer with 256 groups, and needs 80 turns of 1,024 writes with 80,000; I did not measure that.

With 240 nodes, 4,000 groups and 16,000 puts into one bucket, the busiest node received 1.36 times the median node's TCP segments, and 17.4 times with 0.2.0; one run each. Counting only the connections that a node has accepted gives 2.0.
That count misses the replication traffic on the connections that the node has opened.

## What I had to add

| Case | Answer |
|---|---|
| An interrupted deletion has raised only some groups, and a gateway has seen one | The next deletion must pass that value too. Its writes are conditional on a lower value; if one fails, it reads that value and makes a second pass. |
| A group loses its fence to `declare-lost` | A write into a group whose lineage is newer than the gateway's read of the bucket checks the bucket afterwards, as all writes did before |
| The lost fence was the highest | Values start with the highest lineage |
| The last write of a gateway of 0.2.0 lands in a deleted bucket | I had dismissed this. The simulator showed it in 2 of 21,000 seeds: a gateway with the bucket in its cache served the object. For its first 5 minutes a gateway checks the bucket after reading an object of an earlier release. This one case rests on a bound of delays. |

A cached bucket also expires after 10 s. No guarantee depends on that.

The simulator catches three of the planted bugs within 400 seeds. The three that need a partial pass, a lost maximum or a stalled lookup escaped 8,000 seeds, and have unit tests.
