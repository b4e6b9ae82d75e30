# After a restart of a log-only voter, the loss of one disk stopped its group for good

**Found by** an independent model tester of the stand-ins.

**How it showed.** The voters were A and the log-only S, and the evicted B had the only other whole copy. S restarted, and A purged tombstones. B returned behind the horizon and gave up its position. A's disk was then destroyed.
No member could supply the backfill of S, and after `declare-lost` 200 of 200 acknowledged puts were absent and 200 of 200 deleted keys were back.

**Cause.** In `Progress`, 0 meant both "whole" and "has not said". `Replicator::Restart` reset that field, but kept the voter's durable commit index, so a sweep before the first reply took S for a whole voter that had applied everything.

The same mistake was in two more places:

- A new primary also starts from 0. Its purge limit was 0 anyway, but the limit that it tells a member in a catch-up ignores that member, so S could have omitted tombstones.
- S cleared its flag when its backfill ended in memory. A purge and then a power loss of S gave the same state.

**Fix.** What a member has reported of its disk outlives its restart. A voter that has not replied to this primary may be log-only. S reports that it is whole once that is durable.
Keeping the field also stops `HaveVotersReached` from promoting a second log-only voter beside a restarted one.

**Why the simulator missed it.** It reached the early purge, but checked only its consequences, and it never destroys the disk that holds a group's only whole copy among the voters.
It now checks the rule at each purge: beside a log-only voter, another whole copy has applied the horizon. `spec/log_only.pml` has no restarts, and there a purge already reads the true state.

**Cost.** One sync at the end of each backfill. A group of two voters purges nothing between a new term and the other voter's first reply.

**Tests.** `LogOnlyPairTest`, and the planted bugs `restart_forgets_log_only_voter` and `report_unsynced_backfill`.
