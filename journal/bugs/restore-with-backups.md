# etcd, all map backups and one disk return to a time before a write

**Found by** an independent model tester of [the fix for a cut-off monitor](stale-monitor-verifies-restored-etcd.md). Still open.

**Symptom.** Nodes A and B acknowledge a write. B fails. etcd, every monitor's backup and the disk of A return to a time before the write, at which A had a proof of an intact disk. A and C then serve the older value.

**No rule can prevent it and keep serving on two voters.** Take two runs of a group with the voters A, B and C. Both begin alike: A, C, the monitors and etcd stop gracefully, and their disks are copied.

| Run | Then |
|---|---|
| 1 | B is destroyed. The other machines reboot and start. |
| 2 | All but C start, and A and B acknowledge a write. B fails. The other machines are restored from the copies, reboot and start. |

From that start on, every running process has the same disk, memory, clock and messages in both runs, since B is silent and the restore has erased all other traces. So any rule behaves alike in both. In run 1 one copy is lost and two are intact, so the group must
serve, and the old value is the only one. In run 2 that answer is wrong. A longer wait does not help, since B may stay silent for any time. A third copy of each acknowledgement would not either, since C's disk may be restored too.
Only state outside these machines, or an operator, can tell the runs apart.
This shows a conflict with the promise to serve on two live voters, not that no fix exists: a group that always waits for the third voter or an operator answers correctly.

| Attempt | Result |
|---|---|
| A restarted monitor never counts its backup as the latest | Built. The test passed, but both cases of `test_voters_with_a_proof_serve_without_the_third` failed: the groups committed nothing in 60 s. Every restart of the monitors beside one dead node would need `trust-disks`. |
| Bind a backup to its inode, or give each monitor a proof file in tmpfs | Not built. Either would notice the test's restore, which copies files and reboots no machine, but not run 2 with disk images. |

The loss is reported when B returns, and `rebuild-map` then [keeps B's write](rebuild-prefers-shorter-log.md) unless the group has taken another.

**Test.** `test_a_get_after_a_restore_with_the_backups_returns_no_replaced_value`, expected to fail.
