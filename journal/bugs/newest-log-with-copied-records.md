# A group serves nothing if its newest log has copied records past its end

**Found by** an independent model tester of commit 8b90d3e, which introduced it. Two voters are restored from backups. The third keeps its disk, with the newest log and the records of an unfinished
catch-up. After `rebuild-map` the group serves nothing. No wrong answer was seen.

**Cause.** The primary catches up from that voter, and so copies the records past the end of its log. `Peering::AdoptLog` finds that the log does not match them and calls `MarkDiverged`, and the
rebuild repeats that without end.

**Open.** No fix was attempted: it changes a replication safety rule, and there was no time for the model and the simulator. Undoing the commit would bring back records of a lost history.

Three fixes were considered later, by reading only; neither was built.

| Idea | Why not |
|---|---|
| Erase or do not copy the records past the adopted log | Each has replaced its key's version within that log, so the key would be absent, or keep a still older value |
| Keep them, and move the log's position past them as a new lineage does | The log would claim entries that no store holds, within the same lineage. That needs the model, and a simulator fault that loses committed entries. |
| Let `rebuild-map` start a new lineage from that voter | A boot request does not show copied records, so it needs a new field and a scan of each group before the boot. The group would serve a state that is half copied, which needs its own confirmation. |

**Test.** `tests/cluster/test_restore_beside_newest_unfinished_copy.py`.
