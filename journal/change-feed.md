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

While a disk is full its groups purge tombstones at once, so their cursors may reset again and again. Recording the highest tombstone that was really dropped would avoid the resets of groups without deletes.
