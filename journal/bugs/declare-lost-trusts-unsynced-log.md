# `declare-lost` chose a log that was not durable

**Found by** the simulator, in 1 of 200,000 new seeds (94103450). The source of a lineage applied four entries, lost them with its power, and started the lineage again without them. Another survivor
had them on disk, and discarded them. On real processes, an acknowledged put was lost in the same way.

**Cause.** The command ranked the survivors by the ends of their logs in memory. `trust-disks` already required a durable log.

**Fix.** If a group has several survivors, the command waits until the best one has synced, and otherwise fails with that node's name. The simulator's operator does the same.
Ranking by the durable end was rejected: it would drop a write that only the source's memory still holds.

**Cost.** One more inspection. A best survivor whose disk stays hung must be restarted.

**Failed attempt.** The first test killed the third voter and waited for a stand-in, but that change needs a sync of the slow voter. A drain does not.

**Test.** `tests/promises/test_declare_lost_with_unsynced_source.py`.

## A source of release 0244dab

**Found by** an independent model tester of the fix. Such a node does not report whether it has synced, so the command did not wait, and the write was lost as before.

**Fix.** If a group has several survivors and the best one runs 0244dab, the command fails and names the nodes to upgrade, as `trust-disks` does. A group with one survivor needs no upgrade, since no other log is discarded.

**Rejected.** Inferring the sync from the node's reply: its commit index counts entries that only other voters have synced, and even an entry of a term before its boot may have been fetched since.

**Cost.** A restart of those nodes before the command. If one of them also restarts after the command while the other survivor runs 0244dab, the group stays in peering until that one is upgraded too.
`test_group_serves_if_its_source_restarts_beside_an_old_survivor` shows that with a power loss, and is expected to fail. After a kill the group served in 4 of 4 runs. No fix has been tried.

**Test.** `tests/promises/test_declare_lost_with_old_source.py`. It now upgrades the survivors after the refusal.

## A source on a full file system

**Found by** the same kind of tester. A source that could not sync blocked the command for all groups, although its durable log was already the best.

**Fix.** A node with unsynced groups reports the last durable entry of each. The command waits only while another survivor's log ends after that entry.

**Failed attempt.** Reading that entry from the log in memory. A follower trims committed entries before it has synced them, so the log now keeps its latest durable base.

**Cost.** If another survivor does hold entries that the source cannot sync, the command still fails for all groups, until that node has space or restarts. The monitors give up a store only with a plan for each of its groups.
On a full file system, 24 runs with a killed or drained survivor did not reach that case.

**Test.** `tests/cluster/test_declare_lost_beside_full_source.py`.
