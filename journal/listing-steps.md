# Listings in bounded steps

## Problem

A scan returned `limit` puts, however many tombstones lay between them. Eight listings of a prefix with 3 million deleted keys held the
event loops of 6 nodes for seconds: unrelated gets took 3 s, and the monitors marked healthy nodes down. A listing that needed an
unavailable group waited for the client's timeout of 60 s, and then named only a node.

## Options

| Option | Verdict |
|---|---|
| Return a truncated page when a budget ends | Clients of 0244dab treat a truncated page without keys as a failure |
| Scan on a worker thread | The scan merges changes that only the node's thread may read |
| Keep tombstones out of the key order | Lookups and catch-up need them there; it would add a key space to each write |
| Scan in steps that count tombstones, taking turns between groups | Chosen; no change of the wire or disk format |

A step visits at most 256 keys, and a poll ends after an estimated 50 µs. Tombstones and the index's markers of erased keys count. The group's term is checked at each step, and within a term the applied state only
advances, so each key is still read after the barrier. A repeated request joins the running one.

## Result of the first version

With 6 nodes, 102 groups, 3 million tombstones and 2,000 unrelated gets a second, in one run on a machine with a load average of 80 on 32
cores:

| Concurrent listings | Time of one | Unrelated gets: p50; p99 | False down marks |
|---|---|---|---|
| 0 | | 0.4 ms; 18 ms | 0 |
| 1 | 1.9 s | 4.3 ms; 19 ms | 0 |
| 8 | 7.1 s | 2.2 ms; 14 ms | 0 |

The median rises, probably because a scanning node no longer sleeps and so waits for a core like any busy process; an idle machine has not
been measured. Each listing cost about 5 s of node CPU, since each step ran a trial scan first and copied its tombstones. Now one pass
copies only the records that the reply needs, and stops where it would wait for the disk.

Short steps do not bound the share of a node's time. So while a node has other client traffic, listings get an eighth of it, by estimated costs.

A client asks for each group separately once a node has refused, or been silent to pings, for 0.5 s, and failed with the group's number after 2.5 s. It now
[waits for its timeout](bugs/listing-fails-before-its-timeout.md).

[A later change](listing-cost.md) keeps streams whole, and delays the checks of the next section.

## Takeovers

After a takeover the map names the old primary for a second, or for as long as the monitors are down, and a `ListReply` has no row. So the
client pings a late node. If that fails, or the node refuses, it asks for takeovers and reads each group's row from another voter.

The first version pinged after 10 ms and used the failure timeout of writes. On an overloaded machine, 60 listings of 30 nodes then came with 7 epochs
against 0 without it, presumably from false takeovers, and took twice the node CPU. A listing waits for every node, so it meets the slowest one each time. It now pings after 50 ms and
allows 50 ms more, which makes its stall about 150 ms.

## Common prefixes

The gateway needed a native listing for each large common prefix, and ended a page after 64 of them: 501 ms of node CPU on 30 nodes, against 9 ms for a plain page.

Keys are hashed, so to prove that no name lies between two common prefixes, every group must pass each prefix of which it holds a key. For 1,000
directories of 1,000 keys in 510 groups that is 440,000 seeks, or a pass over all keys, against 5,000 records for a plain page.

| Option | Verdict |
|---|---|
| Seek after each common prefix | A group has 2 keys of such a directory, and a seek costs as much as passing dozens |
| Cache each node's common prefixes, and refresh them from the log | Does nothing for the first page, which is often the only one |
| Maintain a directory index for `/` | A key space more for each write, and one delimiter only |
| Pass up to 16 keys of a prefix and then seek; end the page early where that is costly | Chosen |
| A `delimiter` field in `ListOptions` | Written first, and dropped: it changes a struct that compiled programs pass to the shared library |

A node merges its groups into the lowest entries that fit the reply, with one record for each common prefix. The gateway needs that record, since a
placeholder must not make a prefix appear; if it is hidden, the gateway continues without the delimiter. Nodes of 0244dab get a plain request that starts
after the prefix, and the client drops their duplicates.

The client ends a page once the duplicates among the nodes' replies outnumber its limit and it is complete through 100 entries. So the page is cheap partly
because it is short: these 1,000 directories take 10 pages, where they took 16. Small directories are on few nodes, and fill whole pages. Where each directory has over 16 keys in
every group, a page costs 100 seeks in each group, which by estimate is 20 times a plain page; only an ordered index avoids that.

## Results

30 nodes, 510 groups and those million keys, on a machine with other load. Each row is one run; the load average is on 32 cores.

| | Load | Node CPU of an S3 page: plain; delimiter | Listings a second, 32 at once | Put p99: alone; beside them |
|---|---|---|---|---|
| 8 µs charged for each barrier | 40 | 51 ms; 103 ms | 198 | 3.8 ms; 24.9 ms |
| Also 40 µs for each peer | 27 | 47 ms; 74 ms | 87 | 1.4 ms; 3.1 ms |

The first estimate omitted that a barrier wakes two other nodes, which is most of a plain page's cost. The put p99 still misses the target of 1.5 times.

With 3 million tombstones and 100 ns charged for a key, 8 listings raised the get p99 from 0.7 to 2.7 ms, and marked no node down. One listing took 0.66 s and about 2 s of
node CPU, so the charge is now 300 ns. With that, at a load average of 150, the get p99 rose from 8.4 to 18.8 ms, and one listing took 2.1 s.

## An ordered index

These are estimates for 1,200 nodes and 20,400 groups. They extrapolate 12.9 s for 64 native listings on 300 nodes, or 40 µs a group.

| | Hashed groups | An index partitioned by key range |
|---|---|---|
| Plain page | 1,200 requests, 20,400 barriers, 0.8 s of CPU | 1 or 2 requests, about 1 ms |
| 1,000 large common prefixes | 10 pages of 2 to 10 s of CPU each | 1,000 seeks, about 10 ms |
| Groups that a listing needs | All | 1 or 2 |
| Put or delete | One replicated write | Three: an intent in the index, the object, and the intent's resolution; two syncs in series |
| Groups that a write needs | 1 | 2, so twice as many writes wait in an outage |
| Sequential keys | Spread evenly | Limited to one group's rate; ranges need splitting and merging |

The index would make listings hundreds of times cheaper, and double the latency of every write. It pays only where a page is listed for
every few thousand writes or more often, so it would have to be an option of a bucket.
