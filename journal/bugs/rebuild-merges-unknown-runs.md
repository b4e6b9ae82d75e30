# `rebuild-map` took two unknown runs for one history

**Found by** an independent model tester of `rebuild-map`. A node is down with a term that has no write. etcd, the backups and the two other disks are restored, and that pair acknowledges a put in lower epochs.
etcd and the backups are then lost again. `rebuild-map` listed no group, and a get returned the older value, whether the map came from the first snapshot or from a node.

**Cause.** A fork was only recognized from the map: by an epoch in its gaps, or by a term above it beside a pair below it. Two runs above the map, or below a node's map, which has no gaps, passed for one history, and the highest term won.

**Fix.** `FindSourceBesideUnknownRun` compares the stores with each other. If a pair may never have seen the run in which the highest log ends, and the map does not prove that it descends from the epoch of each, the group is listed.
It restarts from the highest log.

**Failed attempt.** The first version restarted from the second log if only the first had that run and no store was lost, since each committed entry is on two stores. But an outdated map does not know
every restored or replaced disk. A second independent model tester lost a write that way in three cases, 3 of 3 runs each, which the code before the fix had kept (`tests/cluster/test_rebuild_beside_outdated_pair.py`).

**Regression.** Among equal logs the lowest node ID became the source, even if its disk was rolled back. Its boot then made it a new member, and the group served nothing. A third independent model tester
showed this in 3 of 3 runs. Among equal logs of voters, rolled-back stores now rank last (`tests/cluster/test_rebuild_from_rolled_back_source.py`).

That outage remains if an outdated map lists no other holder of that log as a voter. Ranking rolled-back stores last among all equal logs ended it, but was undone: a fourth independent model tester
then lost a write in 4 of 4 runs (`tests/cluster/test_rebuild_beside_equal_past_member.py`). A past member that had seen a lost epoch became the source, and `PreferLongerLogs` skips a group whose source
is such a witness. A restored disk with a shorter log reaches that skip in any order, and that lost write is open. Removing the skip passed both cases, but is not applied.

**Cost.** Without a backup that covers their epochs, a group is also listed if two of its holders, or one beside a lost voter, were down since before the leading monitor changed. Two former voters suffice, although nothing is lost then; that false alarm is a known issue.

**Still a lost write.** The command asks, but a confirmed rebuild keeps the highest log, which in a real fork can be the history without the write.

**Open.** If the map is of the first history and has later boots of the restored disks, the rebuild restarts the group from one of them, and that node's next boot counts as a rollback. The group then serves nothing.
`declare-lost` restarts it from the highest term, and warns that writes are lost. No fix was attempted, for lack of time: the ledger would have to accept a disk that it otherwise rejects, which needs the model.

**Tests.** `tests/cluster/test_rebuild_after_two_etcd_losses.py` and `UnknownRunTest`.
