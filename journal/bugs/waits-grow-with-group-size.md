# Five waits grew with the size of a group

**Found by** two independent model testers of the replication core. Each case stopped a group for 10 to 27 s at about 500,000 objects, or kept it on two copies.

| Case | Cause | Fix |
|---|---|---|
| The primary fails beside a log-only stand-in in its rack | The new primary had no reply of the dead one, and took the stand-in's commit index for its start | The stand-in's replies name its start. While it is a learner, appends carry the primary's durable commit index, and each voter keeps that across terms. |
| A log-only voter wins a ballot without monitors | Only the monitors could replace it | A primary that has not finished its peering offers a ballot to a better voter |
| A voter in a long catch-up wins a ballot, or is appointed after a restart of the site | Nothing replaced it | The same. In an appointed term it asks the monitors, since its voters may have restarted. |
| A stand-in still has a copy from behind the purge horizon | Only an empty copy could join the log | It joins with its records once the term ends prove them part of the history. Its backfill erases those that no page lists. |
| Takeovers keep restarting a new member's copy | The cursor ended with the term | The catch-up continues from the next primary, if that has applied as much as the last source, and has its last request |

A handover goes from a log-only copy to a whole one, or to a later log, so no term returns. A lagging primary keeps its term while only one other voter runs: no entry commits before it is current, and a primary's catch-up has the highest priority.
Nobody replaces a primary that runs, so it offers to the other voter if the first does not win.

| Rejected | Reason |
|---|---|
| Keep the stand-in last among the voters | The order decides the owners of ballots, and it does not help a lagging voter |
| A lagging voter declines the offer | If the old primary is dead, nobody leads |
| The monitors choose a stand-in without a copy | A small cluster has no other node |
| The former stand-in deletes its copy | It may hold the last intact copy of a payload |
| Continue a catch-up from its old source | That is often the node that has failed, and it may have been rebuilt from another history since |
| New members join the log and backfill | They would lose the single pass over records and payloads |

**Cost.** Two optional fields, in appends and their replies, and one position in each page, from cluster version 4. They have no bytes unless a member is log-only; the cost of testing for them was not timed.
In single runs of the testers' scripts, the stalls fell to 0.07 s for the primary in a stand-in's rack, 0.36 s for the lagging successor with a pause of 0.3 s, and at most 0.02 s in the other three. The new member voted after 15 s instead of never.

**What remains.** A restart of the new member itself, and a split, still start its copy again. A voter that has restarted since the primary's failure has forgotten that primary's commit index, and the stand-in then waits for its backfill.

**Tests.** `large_group_test.cc`, and on real processes `test_same_rack_stand_in.py`, `test_log_only_successor.py`, `test_lagging_primary.py`, `test_former_stand_in.py` and `test_copy_across_terms.py`. `log_only.pml` has the former copy.
