# `rebuild-map` took an outdated map for a fork

**Found by** the test suite: `test_etcd_is_restored_to_voters_that_no_longer_hold_the_data` failed in 1 of 18 runs. `rebuild-map` asked to confirm that "2 groups may lose acknowledged writes",
although no disk was lost. That run's logs were not kept, and over 100 more runs with a power cut passed. One of them was a single epoch mark short of the state below, and slow disks then produced it in 3 of 3 runs.

**Cause.** A monitor's backup lags by a second, and a voter reports to a new primary without syncing its epoch mark. A power cut just after a handoff therefore leaves the new term only in the primary's log.
`FindSourceBesideLostTerm` saw a term above the map and a pair of voters that had not stored it, and concluded that this pair might have served on a restored etcd. That code is older than the changes that were suspected.

**Fix.** Each leader skips at least 2^20 epochs, so an epoch in the run of the map's own continues that map. The pair was fenced by the new term, and can forget that only by a boot, whose epoch it records before any entry.
If the holders of a group have seen no other epoch, the group has one history, and is recovered as if the backup had been a second newer (`HasSingleHistory`). `HasDivergedAbove` made the same mistake for a node that the backup has down.
The former checks still apply beside an absent voter, a lost or regressed store, a node of 0244dab, a claim of a skipped epoch, or a lineage that the map lacks.

| Rejected | Reason |
|---|---|
| Let the test wait for the backups, or pass `--yes` | The operator would still have to confirm a loss where there is none |
| Compare the requests of the logs | It needs one more round before the voters are derived, and says nothing once results have expired |

**Regression.** The first version also accepted any epoch below the map's. An independent tester of `rebuild-map` showed that this lost a write without asking: a map that was fetched from a node lists no gaps,
so a second history with lower epochs passed for its ancestor (`tests/cluster/test_rebuild_after_two_etcd_losses.py`, `outdated_node`). Requiring some gaps is not enough, since an earlier rebuild from a node's map leaves them incomplete.
Every holder's newest epoch must now be in the map's run. One leader commits a run, and a store's newest epoch never falls, so no holder has served in a later history, and a lower one stops at that epoch's claim.

**Cost.** None. If the leader also changed within the last second before the cut, or since a holder went down, the group is still listed, since its epochs look like those of a fork.

**Tests.** `tests/promises/test_power_cut_during_handoff.py` and `OutdatedMapTest`. Two cases of `LostTermTest` describe a fork with
epochs that were 7 apart, which no two leaders produce; they now use the least skip, with the same expectations.
