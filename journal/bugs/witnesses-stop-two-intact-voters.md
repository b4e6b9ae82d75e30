# Witnesses stopped groups that had two intact voters

**Found by** an independent model tester that checked recorded histories. Release 0.2.0 served in all three cases, and several tests had been given `rebuild-map`.

| Case | Cause | Fix |
|---|---|---|
| Three nodes stop, and two start again | A restarted witness was never certain | It keeps its nonce if its file has reached the state that its last reply showed, which it records in tmpfs |
| One of three nodes is down, and a machine with another node and a monitor reboots | The monitor quorum needs every named process, since any of them could have formed a certain quorum with the two other nodes | The map names the down witness as absent. A quorum that uses it needs half of the monitors, so the running witness and most monitors now meet every other quorum. |
| A rack of three is evicted, and one more of six nodes fails | The rack limit kept both witnesses of that rack, so four of six had to answer | Outside maintenance, one witness of that rack is dropped, and three of five suffice. |

## A wrong guess in the first case

The file's state seemed to be enough. But `test_restore_beside_stale_monitor.py` runs a node on another machine, restores its directory, and starts it on the former machine, whose proof then matched. And a restore without any epoch
in between ended the need for an override, which is what marks displaced writes as `forked`. So a proof first also named the inode of the witness file. A restore in place or a snapshot of the block device keeps that, and the fault model got an exception for it.
A model review of that exception then got a stale read on real processes (`test_restore_on_former_machine.py`). The proof now names the change times of both files, which no restore of files can keep, and the inode of the
file system's directory in sysfs, which is new after each mount. Mount IDs would also change with each start in a container. The exception is gone. The cost: no proof on other file systems, or after a kill between a write and its reply.

**Still open.** An independent model tester ran the node elsewhere on a *copy* of its disk, and returned to the untouched original after a restore of etcd. Nothing on the former machine differs from a plain restart,
so no proof kept there can tell the two apart. The choice is between this stale read and the first case's outage; a limit on the proof's age would only narrow it.

## A regression in the third case

The first fix ignored failed racks for the limit in clusters of any size. An independent model tester showed that, with 4, 5 or 7 nodes, one rack then held most witnesses, so its failure stopped the map even after the first rack's return.
The limit now always holds, and a rack and one more node still stop the map there. With six nodes the two cases conflict: five witnesses have a restart quorum of four, which the returned rack and one other cannot form if they lack most named monitors.
A rack and a node is the likelier fault, so that case is a known issue.

## Options for the second case

| Option | Result |
|---|---|
| A majority of the witnesses and of the monitors | Forks: the third monitor may have used the two other nodes (mutant `absent_witness_needs_no_monitors`) |
| Never count a down witness as certain | Safe, but undoes the first fix if the nodes stop one after another |
| Let any process of a monitor index vote for the return quorum | Forks, if it restarts between the witnesses' replies and its own (mutant `count_monitor_that_ended_later`). Its predecessor must have ended before the phase. |

**Cost.** A witness that was disconnected or down for 30 s, returns, and is needed for the majority before the next epoch, now also needs half of the named monitors to run. One write to tmpfs for each reply of a witness.

More witnesses are now certain in the simulator, and 3,000 seeds no longer caught `new_witnesses_certify` or `restarted_monitor_answers`. Unit tests catch both.

## What no system can fix

After a reboot of all three machines, two nodes cannot continue alone. Let nodes 1 and 2 certify an epoch while node 0 is down. Then etcd and node 1 return to a snapshot from a graceful stop before it, and nodes 0 and 1 start.
Every running process and disk is as it would be after that stop. `witness_model nodes=3 rollback_nodes=1 mutant=shrink_restart_quorum` prints that fork. It stays a [known issue](../../README.md#known-issues).

So these tests keep their override: those that roll a disk back or cut the power of both returning nodes, and the two tests of `declare-lost` that destroy two of three witnesses.

**Tests.** `test_restart_of_two_of_three_nodes.py`, `test_witnesses_beside_down_rack.py`, `ReturnedWitnessTest`, `AcceptorTest.ProcessResumesOnlyOnAFileThatHasReachedItsProof`, and the searches with `absent_nodes` (32 million states).
