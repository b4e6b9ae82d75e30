# The change feed: polls that name a token

## The problem

Index servers, lifecycle and copies at a second site all need each group's changes. The compacted log that catch-up reads already is such a feed, so the design adds no write and no format: consumers poll any voter, and keep their own cursors (rules F1 to F5).

The hard part is the cost of a poll. An index server confirms a listing by polling every node, so a node gets up to 200 polls a second, and nearly all of its 100 groups are unchanged in most of them.

## Options for the poll

| Option | Unchanged poll of 100 groups | Why not |
|---|---|---|
| The design's: the request names each group with an index, and each gets a status | About 700 B out, and 1,832 B back as measured below | Bytes and CPU grow with the groups |
| The same with the known row version, and unchanged groups omitted | About 1,500 B out (a row version takes 9 B), and 100 lookups; estimated | The same |
| A session on the node that remembers what it last sent | Constant | State for each consumer; lost replies and several polls in flight need acknowledgements |
| **A token**: the node numbers the changes of its groups' statuses | 21 B and 32 B | Chosen |

The node learns which groups may have changed from the `GroupTable`, which polls every group after any event. It compares their statuses only when a poll arrives, so a node without consumers pays one flag for each group poll.
Polls are answered after the groups' poll in the same turn of the loop, since a group that has only been woken is not yet in that list.

Measured on one idle node with 100 groups, as its CPU time over 10,000 to 500,000 polls, three times each on a loaded machine. A poll without a token stands for the first option's reply.

| Poll | Reply | One at a time | 64 in flight |
|---|---|---|---|
| With a token | 32 B | 11 µs | 1.0 µs |
| Without | 1,832 B | 17 to 18 µs | 6.3 to 6.5 µs |

The roofline of a single poll is the wake-up, one read and one write, about 10 µs. So 200 polls a second cost 0.2% of a core. The token saves 98% of the bytes, but only a third of the CPU unless polls share a wake-up.

## Pushed pages

A status alone would make each confirmation two round trips, since the node does not know the consumer's cursor. But the cursor is usually where the group was at the token. So a primary keeps its last 64 KiB of applied records, numbered like the statuses,
and adds those after the token. Rule F2 already ignores a page that starts too late. Only primaries do this, so each record is sent once, and only while somebody polls.

I first meant to scan the store for these pages. That costs two seeks in the index for each changed group and consumer, and may wait for the disk, which would delay the statuses of all other groups. The log's own entries are trimmed within a round trip, and hold payloads.

## One scan for each page

A page of several steps would save round trips for filtered scans. But its steps see different applied indexes: a key could occur twice, and a purge between two steps could hide the delete of a key in the first. One scan of at most 256 records needs no such argument.

Catch-up can leave records past a voter's applied index. They replace older records, so a page through the applied index would omit their keys, and the cursor would be complete without them. The model does not cover that, since its catch-up copies single entries; such a voter gives no page.

## What changed in the model

The cursor skips records at or below its position, and raises `source` only for pages that it takes. With that, the design's mutant "accept a lagging voter's page" became harmless in all bounds that I searched (1.7 million states), as long as `source` never falls. The mutant now also lowers it.
A status now comes without its page, so a confirmation must compare the cursor with the pair's applied indexes; `confirm_lagging_cursor` is the mutant of that. Degraded pages were dropped with their three mutants. The 11 long configurations pass with 1.4 to 47.6 million states, and the short ones and 20 mutants take 6 s.

## What the simulator found

| Finding | Cause |
|---|---|
| A page omitted records, in 12 of the first 437 seeds | Batch entries made a scan pass its limit to finish an index. The server took any count other than the limit for the end. Both changes were right alone, and were on main together for 13 minutes. |
| A stream never started | It failed at cluster version 1 without a request, and so never learnt of a newer map |
| A stream stalled, in 2 of 12,000 seeds | New voters' statuses arrived before the map that named them, and never changed again |

A test on real processes found that `--from-now` could start from a lagging follower, and so show older writes. Six planted bugs are caught within 100 seeds. Five were not in 3,000, and have unit tests: the simulator has no splits, and I did not pursue the others.

## Limits

A restore of the whole site removes entries without a new lineage. My cursor noticed only a higher term at an index that it had seen, or a fresh pair that was behind it, and I left the rest as a documented limit. That was wrong: an index server then listed lost keys for ever, and the simulator met the case within 12,000 seeds. Rule F6 closes it.
A restore can also lower a node's incarnation, and a watch then took all its replies for late ones. It now accepts a lower one in the reply to a poll that it sent after its token had arrived.

## Scans that purges outrun

Rule F3 restarts a scan when the group purges past its start. With a full disk the retention is 0, so a scan of over one page never ended while writes continued. I had accepted that as the price of nodes that keep nothing for a consumer.
It had three causes, and the second would have applied to healthy disks.

1. No tombstone outlived the scan.
2. Both consumers gave each group one page in turn, so every scan lasted as long as the whole copy. By the design's estimates a slice takes 5 hours, and the default retention lasts 2.7 hours at the peak.
3. A pushed page had the group's purge horizon, although it comes from memory and has every delete. So with a retention of 0 even a current cursor was reset.

| Option | Verdict |
|---|---|
| Report the highest tombstone that was really dropped | Helps only groups without deletes, and deletes are what a full disk gets |
| Finish the scan, and repeat it until one pass meets no purge | The same race: without the tombstones no pass gives an exact state |
| Fail after several restarts | Turns the hang into an error, and the copy still never completes |
| A snapshot of the store for each scan | Holds every replaced record instead of a few tombstones, and needs a session |
| **The voter defers its purges while it gives truncated pages** | Chosen, with started scans first and no horizon in pushed pages |

The deferral is three numbers for each group, in memory, and needs no field in the query: a truncated page from index 0 starts it, and any later one renews it. It only lowers the horizon that the primary asks for, as a lagging follower does anyway,
so no safety rule changes. The horizons that catch-ups and backfills take from their source are not limited, since those tombstones are already gone.

It keeps only the tombstones that were written after the scan's start. Its limit of 10 minutes bounds the delay of space on a full disk, also under overlapping scans. A single group whose scan takes longer, or whose consumer pauses for 5 s between pages,
falls back to the retention. A change of the voter costs one restart.

## Rule F6 in a model

The listing model has no restores, and adding them to its three logs would have multiplied 47 million states. `restore_model.cc` has only the committed log, and lets a voter have any applied index: 556,000 states with 5 entries and one restore,
and 11.9 million with 6 and two. It confirmed one gap that [the check of listings](listing-check.md) had suspected, and I met another while I wrote it down. Both are now mutants.

| Gap | Shortest trace | Fix |
|---|---|---|
| The backup is of the cursor's own term, and the restored followers have applied nothing since. They look like lagging voters, so an index server confirms a lost key. An idle group announces a commit only after seconds. | 3 steps | A status has the term of its last entry, if that differs from the applied one |
| The cursor's history ends with two terms of no-ops, and the restored one has a request of a lower term there | 7 steps, 5 terms | The voter also looks for a term end between the cursor's two positions |

For the first I tried to avoid a new field. The row version does not give the term after a change of voters. Treating every pair that has not applied `source` as undecided would stall listings whenever a primary dies between a commit and its notice.
The field is an extension that is absent in a steady term. A consumer that is older than it cannot decode such a reply, so index servers must be upgraded before the nodes of a cluster that already runs the feed.

The model had no purges, so I could only reason that a delete at an index of the cursor's trailing no-ops would go unnoticed once the restored history had purged it. [That was real](bugs/purged-delete-under-abandoned-no-ops.md).
