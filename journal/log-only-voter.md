# A stand-in that votes before it has the records

## Problem

A stand-in voted once it had copied every record, at a paced 42,000 a second for each node ([third-voter.md](third-voter.md)). That took 31 s for a group of a million objects, and
a full node has 50 groups of up to 3 million. Meanwhile the group had two voters, and a second failure stopped it for the rest of the copy.

## Options

The times are for one group of 3 million records, at about 100 bytes each. All but the last row are estimates.

| Option | Time until it votes | Verdict |
|---|---|---|
| Drop the pacing | Seconds to tens of seconds, at the clients' cost | Still linear |
| Ship index files | 300 MB: 0.75 s at a busy source's 400 MB/s. A rack's outage gives each node 6 groups, so 4.5 s, and 36 s on hard disks at 50 MB/s of spare rate | Still linear. The index is one tree for all groups of a node, so the source must first write the group's range out, and the receiver must rewrite each record, whose location is the source's. It needs a second transfer format, which the simulator's store does not have. |
| A witness that stores only positions | Constant | Entries would have one real copy, so one failure could lose an acknowledged write |
| A standing fourth copy of the metadata | None | A third more index writes and messages, always |
| **Join the log at the source's position, and backfill** | One page with the results, a no-op and a voter change: measured below | Chosen |

## What makes it safe

The copy holds every entry after its start b, with its payload. So for new entries it is an ordinary voter, and commits, reports and ballots need no change. What it lacks is known to be on two
other voters: it is promoted only once they have durably *applied* b. After any one failure a whole voter is left, and that voter needs from the stand-in only entries after b.

The rest is a list of places that took an absent record for knowledge. The model (`spec/log_only.pml`) was written first, and has a mutant for each of the first six.

| Place | Hazard | Rule |
|---|---|---|
| Pair read | "Absent at the purge horizon" outranks the other voter's older put | It answers at index 0 |
| Purge | Then a purged delete after b would lose to a lagging voter's put, and a late page could bring the put back | It purges nothing |
| End of the backfill | A key that is overwritten after b is in no page, and the copy may not have that entry yet | It is whole only at its sources' applied index |
| Source of the backfill | One that is behind b, or in the middle of a catch-up, lists an old record or none | The first is refused. The second states its newest record, which the copy must reach too. |
| Source of a catch-up | A rebuild from it would erase everything older | Its pages start at b, and the receiver checks that |
| Primary | Conditions, listings and primary reads use one copy | It does not finish peering, and asks for a whole voter |
| `CopyReply` | An absent key counted as "replaced", so a retry was confirmed by a copy without the payload | It denies |
| `declare-lost`, `trust-disks` | Its log is the newest, so it would start the lineage, and its term ends would let the whole copies drop their records unquarantined | They wait while it progresses; then it counts as damaged |
| Salvage | A lost journal batch with only backfilled records leaves no gap in any log | After any loss, copies that were ever log-only are rebuilt |

Rejected on the way:

- **Refusing pair reads.** It is simpler, but reads would wait for a takeover when the primary fails. It remains the rule after a restart, because a rollback could make a copy log-only again that was promoted as whole.
- **A counter-offer** from a log-only winner. The stand-in is the last voter, so it offers and is hardly ever the successor. If it does win, the group is where it was with two voters.
- **The state in the snapshot.** Replacing a snapshot drops the tail, which holds acknowledged entries.
- **A new state in `AppendReply`.** A member can count as following after rejections alone, so the primary could have missed it. The flag is in every reply.
- **Requiring the barrier on all new voters** instead of the applied start. A stand-in in the rack of a voter that has just died could then not take its place.

With one live voter at the appointment, the stand-in still copies everything first. No write could have two whole copies sooner, and that case is no slower than before.
Three voters of which two fail have no blocking set, while one voter of two is one. That was true of whole stand-ins too, and now begins earlier.

## Measurements

One run each, on 32 cores with a load average near 100, objects of 16 bytes, and 2,000 reads a second. The time runs from the appointment to the row that has the stand-in as a voter, polled every 0.1 s.

| Cluster | Before | After |
|---|---|---|
| 4 nodes, one dies; 50,000 objects in a group | Not run | 0.8 s |
| The same with 500,000 | Not run | 0.7 s |
| 12 nodes, a rack of 3 dies; 12 groups of 200,000: median and maximum | 21.1 and 25.6 s | 0.62 and 0.65 s |

In the last run, the primary of a group with a log-only voter was killed next. A put from the command line then took 0.04 s.

## Checks

The model holds with 3 entries in 3.3 million states, and with pair reads in 35 million. The simulator found no fault of the product in the first 40,000 seeds, which proved little: its groups have so few keys that a
backfill ended before the next fault. A seventh of the seeds now evict at once, and two thirds of those lose half or all backfill requests while faults last. 5,000 seeds then catch 6 of the 13 planted bugs. Unit tests catch all 13.

With that focus, one seed in 40,000 stopped a group for good. The second whole voter was evicted, returned as a learner and was interrupted in its catch-up, and then the primary's index was damaged. My first rule
refused a source with an unfinished catch-up, and that was the only source left. The model had passed, since it checks progress after one failure only. For the same case, a primary whose only other
voter is log-only now purges nothing, so that the returning voter needs no rebuild.
