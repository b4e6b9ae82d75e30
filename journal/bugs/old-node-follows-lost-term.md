# After a restore during an upgrade, nodes of 0244dab followed a lost term

**Found by** reading, as a [limit of the fix for lost terms](../lost-terms.md). On real processes it lost an acknowledged put.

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

**Tests.** `tests/cluster/test_lost_term_in_upgrade.py`, `OldVotersTest` and `LateReportTest`.

## A delayed message

**Symptom.** A TCP proxy delayed V's last message until V had restarted on an empty disk and the others had reported again. A get returned an overwritten value in 2 of 8 runs.

**Cause.** A node of 0244dab also takes a higher row from a process that has exited, and no report shows that such a message is on its way.

**Fix.** The old node ignores a lower row, so the group's next term now exceeds every lost one. One long skip cannot ensure that, since the lost history may have made the same one. So the epochs
are divided into eras. The skip of a restart stays within its era, and the monitors jump to the next only once a pair of each group's voters has recorded the current one. A lost history
can jump once unnoticed, but a voter that has reported would know of the first of two jumps. The hold of an old node ends after two (`EraPolicy`).

| Rejected | Reason |
|---|---|
| Hold the group until the old node restarts, which makes it drop the message | The group would have no primary after a plain restart of the monitors and one node |
| Record another spelling of V's address at its boot, on which the old node closes its connections | A connection that is still in its handshake stays open |
| Keep the voters until the upgrade ends | If V keeps its disk, it commits with one old node while the other peers with V's delayed report |
| Turn on the serial step in which a monitor records each term | A second delayed row version passes for that record |

**Two regressions,** found by an independent model tester of that fix (`tests/cluster/test_holds_of_old_nodes.py`):

| Symptom | Repair |
|---|---|
| A group with two silent voters blocked the jumps, and so stopped groups whose voters were all up | A voter for which the group is held counts as having recorded the era. Its hold ends only once it has. |
| `declare-lost` succeeded, but the holds discarded its restarts | It ends the holds of those groups for old nodes that have reported, and fails if another hold remains |

**Cost.** The groups wait about 1 s longer. If two voters of some other group have failed since their report, they wait for those, for the upgrade of their old voters, or for `trust-disks`. The eras suffice for 15 such
incidents in one upgrade. Before ballots, two histories come within 16 epochs with a probability of 2^-30 instead of 2^-35.

The model has only lost terms below the new ones, and the simulator's old release refuses lost rows, so neither shows this bug. The fixes only add holds and skips, and the second makes the model's assumption true.

**Tests.** `tests/cluster/test_delayed_lost_term.py` and `OldVotersTest`.

## Eras that were not durable

**Found by** reading, and reproduced by a model developer. The disks of two voters hang while the lost history enters four eras, and then lose power. The third voter's message is delayed as above. The new term was two eras below the lost one.

**Cause.** A status shows an epoch before it is durable.

**Fix.** A node of 0244dab reports only its durable sequence, and may have three syncs under way that lack the epoch. So an era counts as recorded once that sequence has grown four times since a status showed it.
The leader commits an empty epoch after each such sync, so that an idle node makes the next.

**Cost.** The held groups wait about 5 s longer. With a crash of the leader meanwhile, a model tester measured about 17 s in all, and 3 to 6 s before. An old voter whose disk hangs keeps them held until it syncs. After the two jumps, `trust-disks` refuses while that voter answers, and succeeds once it is stopped
(`tests/cluster/test_trust_disks_beside_hung_old_voter.py`, expected to fail).

**Tests.** `test_eras_that_two_voters_forget_in_a_power_cut_hide_no_lost_term` and `OldVotersTest`.

## Holds that an operator ended

**Found by** reading, and reproduced by a model tester. One voter's disk hangs, one gets only heartbeats, and `trust-disks` reaches neither. After a restore of etcd and all backups, the new term was below the lost one in 8 of 8 runs.

**Cause.** A held voter counts as having recorded an era, but `trust-disks` and `declare-lost` ended its hold without that record. Only the command itself checked that no such voter answers.

**Fix.** After any operator's change, the leader checks each group that it releases (`EraPolicy::KeepUnrecordedHolds`). Unless a pair of its voters has recorded the preceding era, the command waits while the leader causes those syncs.
A group with fewer than two reporting voters could not serve anyway, and stays held.

**Cost.** None before the second era, which only a restart of all monitors and a node during an upgrade starts. From then on the commands take up to 5 s longer, and fail while a needed voter reports with a hung disk.

**Tests.** `UnrecordedEraTest`, and `tests/cluster/test_lost_term_after_trust_disks.py`. Its setup needed the term that is now refused, so it ends once that term has not come, and checks that the row's term is below the second era.

## Short skips that cross eras

**Found by** reading. The short skips of new leaders are not confined to an era, and about 33,000 changes of the leader cross two. If two running voters heard no monitor for all that time, a lost term exceeded the two jumps after a restore.

| Rejected | Reason |
|---|---|
| Refuse a skip that leaves an era which a pair of some group has not recorded | Every commit of a new leader skips. It could then commit neither the boot of those voters nor `declare-lost`, so the map would never change again. |
| Shorter skips | They only raise the count, and make it likelier that two histories share an epoch |

**Fix.** Only terms must stay within one era of the record, not epochs. An epoch whose skip enters the second or a later era holds all groups, and a pair of voters ends each hold once it has recorded the preceding era.

**Cost.** Groups get no new term for a few seconds, once in about 16,000 changes of the leader without ballots.

**Tests.** `OldVotersTest`, and `test_many_changes_of_the_leader_hide_no_lost_term`. That test needed the term that is now refused, so it checks that no term begins in the second era, and that the group then recovers.
