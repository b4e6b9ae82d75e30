# Catch-up: pull the compacted log

## The problem

A node that was down for ten minutes has missed millions of writes. Keeping and replaying them costs memory and network in proportion
to the writes, although only the newest version of each key matters.

## Decision

The index is the log. Each key's record carries the position that wrote it, so "everything after index i" is a scan of the records in
index order, and costs one record for each changed key. The receiver pulls pages, which gives flow control and pacing for free, and
lets any member be the source.

## What goes wrong in the obvious version

All of these were found on paper while writing the code, and each has a guard and a coverage probe or a planted bug.

- **A page is not a snapshot.** If key k was written at 10 and again at 1,000, the page for (0, 100] does not have it. The receiver
  may not claim index 100. It claims nothing until the last page, and holds "future" records meanwhile. Applying an entry replaces a
  record only if it is newer, which makes those harmless.
- **A source can have future records too**, from a catch-up of its own that a term change cut short. A scan that stops at its applied
  index would omit such keys altogether, so the scan is unbounded. Then the cursor can pass the source's applied index, and entries
  applied later land behind the cursor. The request carries the applied index of the previous page, and the source steps back if it
  has moved.
- **Installing a snapshot drops the tail, which may hold the last copy of a committed payload.** The member acknowledged the entry,
  never heard of the commit, and the other holder was destroyed. A record that matches a tail entry now commits the tail through it.
- **A purged tombstone leaves no trace**, so a member behind the purge horizon must erase what the source does not list. While it does,
  its records match no position at all, and it could answer "not found" for a live key. It first stores a lineage that no row has, which
  silences it across restarts too. The same mark serves rule X.
- **A voter must never need that rebuild**, since it would forget entries that it acknowledged. Bounding the horizon by the voters'
  durable *log* index is not enough: a restart loses the commit index, and catch-up starts from the commit index. The bound is the
  durable *commit* index, and a learner is promoted only past it.
- **"Nothing missing" must be durable before it is said**, because past members delete their copies on hearing it.

## Recovery beside clients

After an outage of 10 minutes the metadata took 9.7 to 11.7 s, and the read p99 was up to 3.1 times normal until the node was clean. A
profile showed nothing: half of the CPU was idle. Logging every handler that ran for over 1.5 ms showed the causes, in an outage of 63 s
(215,000 keys, 8 cores).

- A page of 512 records took its source 1.9 ms, and a node handled all pages and payload batches that had arrived before it answered a
  client: 474 batches of input took over 1.5 ms, and up to 17. Pages now have 128 records, and a node with clients handles one between two
  batches of requests. That left 22 slow batches of input, and 32 slow polls.
- The rate of metadata was bound by the window, 4 pages for each round trip of about 9 ms. It is now 12 smaller ones.
- A stand-in stopped for 17 ms when it deleted its groups. Freeing the records on another thread made that 30 ms, which we attribute to
  glibc merging the freed chunks on the loop's next call. With jemalloc, which came at the same time, it is 4 ms.
- The first source rotated over all voters, the stand-in among them, which has none of the old payloads. It is now the voter with the
  fewest requests in flight. A test also showed that the rotation could pick the same source each time, as its counter rose in steps of 2.

| Outage of 63 s, single runs | Metadata, s | Clean, s | Read p99 until clean; normal | Write p99 until clean; normal |
|---|---|---|---|---|
| Before, with a profiler running | 1.33 | 3.29 | 12.9; 4.9 | 33.0; 21.1 |
| Small steps, least loaded source | 0.96 | 2.40 | 8.6; 4.6 | 23.2; 20.9 |
| With jemalloc, on a disturbed host | 1.36 | 3.32 | 16.6; 9.2 | 31.7; 24.4 |

The returning node was then still saturated by its own pulls while it answered reads, so those got a rate as well.

| Outage of 10 minutes | Metadata, s | Clean, s | Read p99, relative to normal | Write p99, relative to normal |
|---|---|---|---|---|
| Before, two runs | 9.7, 11.7 | 24, 28 | 1.6, 3.1 | 1.3, 1.7 |
| After, one run | 8.5 | 30 | 2.3 (10.4 ms against 4.4) | 1.3 |

That run also has the new index, the prefetched scans and the pacing by reply delay, so it does not show these changes alone. Reads still miss the
target of 1.5, and the cause is not diagnosed. Part of it is no recovery: the read p99 of the whole run, mostly on five nodes, is 6.8 ms. The
30 s also include the return of 17 primaries. [recovery-pacing.md](recovery-pacing.md) continues from here.

## Limits at the source and for each rack

A source cannot know the size of a batch before it has read it, so it queues requests and charges each afterwards. A plain queue fails
under a low limit: every reply comes after its sender has given up. So a request that has waited half the sender's timeout is refused. Copies
of a blob that a write waits for must not queue; a recovery request is marked by the position field, which blob requests did not use.

For racks we considered three designs, by reasoning only. Tokens from the monitor put it on the recovery path. A fixed share for each node
gives one replaced node a fortieth of the uplink. We chose to divide the limit by the nodes of the rack that appear in a row with a learner or
a past member. One replaced node gets all of it, since its sources are in other racks, and a returning rack divides it by 40. The count misses a
node that returns while it is still a voter, and nodes update it once a second, so the limit is approximate.
