# No group gates a bucket

This follows [s3-buckets.md](s3-buckets.md), whose design had one record for each bucket.

## Problem

Every write, every miss and every read of a young object read that record. I killed two voters of its group on 12 nodes
with 256 groups: 16 groups were unavailable and held 21 of 400 keys, but 400 of 400 PUTs and DELETEs waited. A gateway
that started then served nothing, and ListBuckets waited too, since a native listing needs every group.

Two wrong answers came from the same record. The sweeper took its absence for a deletion, so the loss of one group erased
a bucket. And a GET skipped the record if the object was 1 s older than the gateway's last sight of it, which compares two
wall clocks.

## Options

`u` is the share of unavailable groups. It is 5% on 12 nodes with two down, and 32% on 6.

| Option | A bucket is gated with probability | Why not |
|---|---|---|
| Cache with a lease | 0 while cached; `u` on a new gateway | Clocks |
| One guard in every group, read together with the object | 0 | A creation writes 4,800 keys and needs all groups; the nodes would need a second key in each request |
| Consensus over 5 keys, read by majority | 0.1% at `u` = 5%, 19% at 32% | Each check is 5 reads, and the same 5 groups take them all |
| One shard for each key, chosen by its hash | `u` for each request, so `2u` in all | At the limit of the target; a creation needs every shard |
| A primary record and 8 revocable copies, any one of which answers (chosen) | `u^9`: 0.004% at 32% | A deletion needs all 8, but it lists the bucket and so needs every group anyway |

Only the last was built; the other figures are computed.

## Copies

A copy is a cache entry that a deletion must revoke, so it is a lease without a clock. A deletion flags the primary
record, deletes the copies, lists the bucket and commits by compare-and-swap. A writer that finds any copy after its write
knows that the listing is still to come.

The hard part is a write of a copy that is delayed past a deletion. Conditional on absence it would apply, and the
deleted bucket would accept writes. Tombstones for the copies would stay for ever, 8 for each name. Instead the writer
first creates an empty placeholder, then reads the primary record, and then replaces that version of the placeholder. A
deletion that starts after the read removes the placeholder. A later change of a bucket's configuration can use the same
steps: flag, revoke, write, publish. The payload of the record and its copies is free for it.

Lookups rotate over the copies, and ask a second one after 10 ms. A copy with an unanswered read is not asked again, so an
unavailable group costs a thread 10 ms once in 50 s, and holds one slot of its client. A deletion first checks that the
bucket is empty; otherwise each refused deletion would leave a busy bucket on its primary record for a moment.

## Reads without a clock

A GET must not return the object of a put that lost against a deletion. Checking the bucket after every hit adds a round
trip and up to 1 ms of pacing. Checking it in parallel is wrong, since the deletion and the losing put can both fall
between the two reads. But versions of one group are ordered. If a thread has read version V from a group and then found
the bucket alive, any object of that group with a version up to V existed at that moment, and has blocked every deletion
since. So the thread keeps one version for each bucket and group, and only newer objects need a check. That is now
shared by a gateway's threads, and writes add to it too ([s3-throughput.md](s3-throughput.md)).

## ListBuckets

| Option | Why not |
|---|---|
| A native listing that tolerates missing groups | A node answers for all of its groups or none, and the gateway cannot tell which copies the missing groups hold |
| An index in 16 shards of 5 replicas | All 16 need a majority: 2% of outages fail at `u` = 5%, 97% at 32% |
| One index of names in 9 replicas; reads need 4 and updates 6 (chosen) | A creation rewrites the whole list 9 times, about 40 bytes a bucket |

The index is only a superset, and each name is then looked up. So it needs no consensus, and an entry of a deleted bucket
does no harm. The native listing runs beside it, and is given 500 ms, because the index may itself have been lost.
Updates on one thread share their writes.

## Absence

A deletion leaves one tombstone for the bucket's ID, which is the only thing on which the sweeper deletes objects. It
stays for ever, because a put may be delayed for any time. A lost primary record is restored from a copy. The restored
record is marked until the tombstone has been checked, since a whole deletion can pass between the read and the write.

## Results

`python3 -m s3.measure_outage NODES 3 GROUPS 400` kills two voters of the primary record's group, and counts the
requests that take over 1 s. One run each, on a loaded machine:

| Build, nodes | Unavailable groups | Keys in them | PUT, DELETE | GET, HEAD | GET, HEAD on a new gateway | ListBuckets |
|---|---|---|---|---|---|---|
| One record, 12 | 16 of 256 | 21 | 400 | 377, 376 | 400 | waits |
| Copies, 12 | 12 of 256 | 17 | 17 | 17 | 17 | answers |
| Copies, 6 | 31 of 96 | 122 | 122 | 122 | 122 | answers |

The cost, for 4 KB objects and 96 connections on 6 nodes, in three alternating runs at a load average of 100 on 32 cores.
The builds differ in the nodes too, and the noise exceeds any difference:

| Build | PUT/s | PUT µs of gateway CPU | GET/s | GET µs |
|---|---|---|---|---|
| One record | 6,413, 5,707, 7,672 | 128, 147, 103 | 12,901, 17,437, 20,058 | 103, 76, 84 |
| Copies | 5,172, 7,542, 5,945 | 140, 118, 128 | 13,645, 15,363, 14,952 | 92, 86, 85 |

## What I got wrong

The S3 simulator failed 17 of its first 60,000 seeds, all after the loss of a group.

- A deletion that died while it revoked the copies left the flag set for ever: the sweeper asked a surviving copy whether
  the bucket was flagged. It now clears the flag on the primary record.
- I counted "not found" from a group that had lost its data as a vote, both among the copies and in the index. Such an
  answer now counts only if the group's lineage is unbroken, or once all have answered.
- After a search for copies that finds none, the primary record must be read again. Another gateway may have restored it
  and then revoked the copies.

## What remains

- A bucket that is under deletion, or whose deletion was interrupted, depends on its primary record until the next write or sweep.
- The answer NoSuchBucket needs the primary record's group. So does ListBuckets while the index still names a deleted bucket.
- A gateway of layout s3.v1 deletes a bucket without revoking its copies. I found no way to make it refuse: it overwrites
  the record, and any guard object would appear in its listings. Hence the upgrade step.
- Garbage of buckets that such a gateway deleted has no tombstone, and stays.
