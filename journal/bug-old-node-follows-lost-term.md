# After a restore during an upgrade, nodes of 0244dab followed a lost term

**Found by** reading, as a [limit of the fix for lost terms](lost-terms.md). On real processes it lost an acknowledged put.

etcd and all backups are restored. Voter V knows a lost term that is higher than the new epochs, and is cut off. The other two report, so the monitors release the settled group and replace V by Q.
The primary and Q commit a write. V then reaches the follower, they peer under the lost row, and the primary follows that term too.

**Cause.** A pair of reports was enough because a node refuses a row from another history. A node of 0244dab takes any higher one.

**Fix.** The monitors are new, so they keep the voters as they are. A group whose term has no ballots is held until all its voters have reported, unless two that have are upgraded. With the same voters, a peering in the lost term finds every committed entry.
If V boots instead of reporting, it may have passed the row on and forgotten it. Its hold then goes to the other voters, and ends only with a status from after that boot. The group has no primary meanwhile.

| Rejected | Reason |
|---|---|
| Epochs from the wall clock before the jump, so that new terms are higher | Safety would depend on clocks, and 2^47 numbers do not cover the skips of 0244dab at any useful rate |
| Delay V's boot until the others have reported | One dead node would keep V out of all its groups |

**Cost.** If all monitors restart while a node is absent and others run 0244dab, their common groups get no failover until it returns, or until `trust-disks`. If it boots, they wait up to 5 s for the next reports.

**Limit.** A node of 0244dab also takes a row from a process that has exited. V's last message would have to stay in the network until V has restarted and its receiver has reported again. The sender's kernel gives up on it after 5 s, but a TCP proxy does not.
`tests/cluster/test_delayed_lost_term.py` delays it in one while V restarts on an empty disk. A get returned an overwritten value in 2 of 8 runs, so the test is expected to fail. No fix has been built:

| Idea | Obstacle |
|---|---|
| Hold the group until the old node restarts, which makes it drop the message | The group would have no primary after a plain restart of the monitors and one node |
| Record another spelling of V's address at its boot, on which the old node closes its connections | Addresses would differ from the configured ones, and a connection that is still in its handshake stays open |

The model has only lost terms below the new ones, and the simulator's old release refuses lost rows, so neither shows this bug. The fix only adds holds, and so removes behaviours from both.

**Tests.** `tests/cluster/test_lost_term_in_upgrade.py`, `OldVotersTest` and `LateReportTest`.
