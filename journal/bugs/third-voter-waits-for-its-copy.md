# In two cases the third voter still waited for its whole copy

**Found by** an independent model tester of the core. In a group of 500,000 objects, a second failure 2 s after an eviction stalled gets and puts for 13 to 14 s.

| Case | Cause | Fix |
|---|---|---|
| The evicted voter was being drained | Only an evicted target gets a stand-in, and only a stand-in could [join the log](../log-only-voter.md) | The first new target joins, while the group has two live voters, an evicted past member and no stand-in |
| The stand-in had the unfinished copy of a cancelled move | That is a rebuild, and a rebuild could not join | It joins at any point, if its newest record is of the source's history and it holds nothing to quarantine |

The first case needs the second fix too, since the new target has been copying for 30 s at the eviction. Both stalls are now 0.01 s.

A rebuild can hold records of two histories, so its newest record alone proves nothing. But a pass adds foreign records below that one only if its own source lacks it. The first page of such a pass now writes the fork mark, which the pass would have written on reaching that record, and a marked copy does not join.
An empty copy of a restarted group no longer gets that mark. `log_only.pml` already lets a joining copy keep any record of the history.

Naming a stand-in beside the new target was rejected: four nodes, or racks of two, have no node for it, and it would copy the metadata a second time.

**Cost.** Such a target copies records and payloads in two passes instead of [one](../refill.md), and only confirms reads until it is whole. That was not timed.

**Not changed.** A damaged or forked copy, and a node that returns with an empty disk before its eviction, still vote after their copy.

**Tests.** `UnfinishedCopyTest` and `EmptyTargetVotesAtOnceInPlaceOfAnEvictedVoter` in `large_group_test.cc`. The simulator ignored the log-only mark of a rebuilding copy, and so reported each such join as a partial copy. It now accepts a mark that was saved in the same event, for that position.
