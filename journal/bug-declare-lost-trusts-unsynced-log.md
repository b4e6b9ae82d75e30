# `declare-lost` chose a log that was not durable

**Found by** the simulator, in 1 of 200,000 new seeds (94103450). The source of a lineage applied four entries, lost them with its power, and started the lineage again without them. Another survivor
had them on disk, and discarded them. On real processes, an acknowledged put was lost in the same way.

**Cause.** The command ranked the survivors by the ends of their logs in memory. `trust-disks` already required a durable log.

**Fix.** If a group has several survivors, the command waits until the best one has synced, and otherwise fails with that node's name. The simulator's operator does the same.
Ranking by the durable end was rejected: it would drop a write that only the source's memory still holds.

**Cost.** One more inspection. A best survivor whose disk stays hung must be restarted. An independent model tester of the fix found that one on a full file system blocks the command for all groups,
until it has space (`tests/cluster/test_declare_lost_beside_full_source.py`, expected to fail). The fix stays, since that wait loses nothing.

**Limit.** A node of 0244dab does not report whether it has synced, so the command does not wait for it. The write is then lost (`tests/promises/test_declare_lost_with_old_source.py`, expected to fail). No fix has been tried.
If that source restarts as the new release while the other survivor runs 0244dab, the group stays in peering until that one is upgraded too. That case has no test.

**Failed attempt.** The first test killed the third voter and waited for a stand-in, but that change needs a sync of the slow voter. A drain does not.

**Test.** `tests/promises/test_declare_lost_with_unsynced_source.py`.
