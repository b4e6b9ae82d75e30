# S3 buckets without locks

The single record and its use of clocks have since been replaced: [s3-bucket-copies.md](s3-bucket-copies.md).

## Problem

A bucket and its objects are in different groups, and there are no transactions across groups. Three things can go
wrong with several gateways:

1. DeleteBucket lists nothing, a PUT lands and is acknowledged, and then the bucket goes: an acknowledged write is lost.
2. The object of a PUT that lost that race shows up in a later bucket of the same name.
3. A gateway answers from a cached bucket that another one has deleted.

Reading the bucket before each request doubles the round trips and fixes none of 1 and 2.

## Options

| Option | Why not |
|---|---|
| Cache with a time to live | Loses writes for that long |
| Leases: a deletion waits out every gateway's lease | No extra read, but safety would depend on clocks, which nothing else in Kaskade does, and each deletion takes a lease period |
| An object count in the bucket's record | Every write becomes a compare-and-swap on one key |
| Write, then read the record; a deletion flags the record, then lists (chosen) | One more read after each write |

Only the last was built. It is Dekker's pattern on linearizable keys: either the listing sees the object or the writer
sees the flag. A writer that sees the flag clears it, which makes the deleter's compare-and-swap fail. So a deleter that
dies blocks nobody and needs no cleanup.

A random bucket ID in every object key settles 2: the loser's object is under a dead ID. Its writer deletes it, or else
the sweeper does.

## Making the read cheap

- Requests on one thread share reads. One is in flight for each bucket, and a request waits for the *next* one, since a
  read that started before its write proves nothing. In the unit test, 1,000 concurrent puts take under 100 reads.
- A GET that finds an object needs no bucket read, since a bucket with an object cannot be deleted. My first reasoning
  stopped there, and was wrong: the object may be that of a PUT that lost the race, and a client would read a write that
  then vanishes. So a GET checks the bucket unless the object is older than the gateway's last sight of the bucket, by a
  margin for clock skew. This is the one use of clocks. If they differ by more than the margin, a stale gateway can serve
  such an object until it is deleted; no acknowledged write is at risk.
- A miss always reads the bucket, to tell NoSuchKey from NoSuchBucket.

## What it costs

The record's group is on the path of every write to its bucket. At 180,000 writes a second, the reads are bounded by
the number of gateway threads, not of requests, but they go to three nodes. Spreading the record over several keys, all
of which a deletion flags, would remove that limit. It is not built.

## Evidence

`concurrency_test.cc` runs a put or a completion, a deletion and a reader on three gateways, in 3,000 random
interleavings, half of them with failed and delayed writes. Each clause was removed in turn:

| Removed | First failing seed |
|---|---|
| The read after the write | 0 |
| Clearing the flag | 116 |
| The reader's check | 32 |

The first run on a real cluster found one bug that the fake client had hidden: ListBuckets asked for 10,001 keys, one
more than a native listing allows. The fake now checks that limit.
