# One map history, certified by witnesses

## Problem

Every rule of the protocol needs one history of the map, and etcd can be restored from a snapshot or emptied. Release 0.2.0 tried to detect that
([map-rebuild.md](map-rebuild.md), [held-groups.md](held-groups.md)): claims of nodes, sessions with etcd, boot histories, holds, eras, and finally a comparison of group logs.
That took 2,630 lines of the monitor, and 12 known issues remained, 5 of them lost writes. Each patch had a neighbour, because some restores cannot be detected at all: if etcd, the
monitors' backups and one holder of a write return to an earlier time while the other holder is down, no running process has seen anything else.

## Options

| Option | Result |
|---|---|
| More detection | Rejected: the case above leaves no evidence |
| Groups own their voters and terms | Rejected: leaves that case, and changes the whole replication core |
| Consensus on the monitors' disks | Rejected: they are restored together with etcd |
| Witnesses in memory, and a recovery with all nodes | Rejected: after a power cut, one absent node stops every group |
| Witnesses that accept once, without ballots | Rejected: a restore can split the vote permanently (mutant `accept_only_once`) |
| Witnesses without etcd | Rejected: restored witnesses alone could fork the map (mutant `skip_etcd`) |
| 24 of 31 witnesses after a restart | Rejected: one absent rack of three stops it |
| **Paxos among up to 30 durable witnesses, after etcd's compare-and-swap** | Chosen ([rule E](../docs/disaster-recovery.md#e-one-map-history), `spec/history`). A fork now needs a restore of etcd *and* of more than f witnesses. |

The price is availability of epochs: none while half of the witnesses are down, and after a restart of the whole site a cluster of three needs all three nodes, or an operator. Two restarted
nodes of three cannot be told from the undetectable case.

## Decisions beyond the model

| Question | Rejected | Chosen |
|---|---|---|
| Who judges whether a state descends from another? | The node, which would have to decode the monitors' format and follow each change of it | The monitor. A witness holds opaque records, and replaces them only by compare-and-swap on its epoch. |
| How does a witness get the base? | Attach the previous record to each proposal, which doubles the bytes of a rack's failover | The next proposal names the accepted record as its base. Records follow only a refusal. |
| How are states offered? | Each node sends its state on connecting: 30 snapshots to each monitor, and more from former witnesses | It sends its epoch, and the monitor fetches the highest that it lacks, as deltas if possible |
| When is a node's epoch abandoned? | Once the monitor's state skips it. A monitor that is itself on an abandoned fork would then make all good nodes discard their trust. | Once an epoch that was created after the report, and skips it, is certified. That costs one empty epoch. The same rule lets a leader overwrite a witness or another monitor. |
| How long does an override last? | Until a normal quorum exists. With one node of three it would last indefinitely, in one process's memory. | One epoch, which may name fewer than 3 witnesses. The set grows as nodes return. |
| How does an upgrade publish its first witnesses? | A special phase that waits for R of them to store the state | One ordinary epoch, which etcd alone certifies. They store it at once, and an older snapshot is outside the fault model anyway. |
| Must a new leader prepare before it writes to etcd? | Yes: one more sync in a failover that also loses the leader | Both run at once. A record in etcd is only a candidate. |

The monitor needs no flag in etcd for "certified": only a certified epoch is extended or written as a snapshot, so all but the head are. Any report of the head's epoch proves the head too.

## Wrong guesses

- **Leadership should depend on having a quorum.** On paper that rotates the leader once a second, and never finishes if syncs take longer. It now ignores the quorum. A standby still steps in after 1.5 s of stalled work, which covers a
  leader that the state does not name.
- **Backoff settles duelling proposers.** Without a quorum all three monitors are stalled, so all proposed. They preempted an override, which needs two quiet seconds, and each gave operators another view. A preempted proposer now raises its ballot only if the
  acceptors that answered would be a quorum, and only the elected leader answers commands.
- **A deferred verdict resolves itself.** Monitors that all hear only one rack deferred to each other in turn, until one committed. Without a quorum that never came, and the leader changed every few beacons. A monitor with an uncertified record now keeps its offer to lead.
- **Without takeovers nothing else changes when epochs get ballots.** The failure arbiter inferred from a term without ballots that a group waits for its verdict. Verdicts on crashed nodes then took 206 ms instead of 6 ms, so it is now told.
- **Most nodes were the only cause of the wait after a staggered return.** The monitors also collected boots until none had arrived for 2 s, or for 20 s. That is now 1 s at most.

- **Status can rely on the map.** Without a quorum no epoch marks a node down, so idle groups with one live voter counted as serving. The leader now applies its own verdicts to its reports.
- **A witness that sends heartbeats can vote.** An override named one whose disk hung, and the map stopped again at once. Silent and slow witnesses no longer count as running.

## A start that ends before its registration

A start that had raised the boot count and then ended voided the proof of its intact disk. That becomes likelier if nodes wait for a quorum. The certified history never forgets a boot, which makes a repetition safe.

| Option | Problem |
|---|---|
| Carry the proof to the next count | An image of an earlier stop, started twice, passes the monitors' check with a proof |
| Raise the count only after the reply | A start that ends between the two looks like a rollback, and loses its generation, which is worse |
| Let the monitors compare the proof's boot with their ledger | Damage voids a proof by raising the count by 2, and monitors of 0.2.0 would ignore the comparison |
| Mark the count as unused, and clear the mark before the first mutation | Three more syncs in each start |
| **Store the sequence with the count; if it is unchanged, ask with the same count** | Chosen. If the monitors accept it, no earlier process has served, so it equals one long start. If they refuse, the node raises the count and has no proof, as before. No message changes. The simulator runs it; the models treat a boot as one step. |

## The models' mutants in the code

Of the 32 mutants, 31 are planted bugs of the same name. The first 19 came with the code. The table has the other 12, each run on seeds 1 to 10,000.

| Mutant | First seed | Failure |
|---|---|---|
| `monitors_certify_alone`, `half_certifies`, `new_witnesses_certify` | 9, 2349, 6570 | The map forks |
| `trust_without_proof`, `ignore_boot_count` | 1004, 1018 | Two logs diverge; a committed entry lacks a copy |
| `keep_late_history` | 109 | A request is stuck. In the model it breaks a log, but the code also checks the logs of a boot request against the abandoned epochs. |
| `booting_node_is_silent`, `store_only_epoch`, `empty_store_is_silent`, `accept_only_once` | 1, 6, 24, 2011 | A write times out, or a node never boots |
| `no_monitor_quorum`, `restart_needs_all` | None | Unit tests catch them |

The last two survive since the simulator demands progress only after it has started every node again, and all witnesses are a restart quorum. It does not check the smaller quorums that rule E3 promises.

`delete_retired_state` has no counterpart. A witness holds opaque records, so it never learns that it has been dropped, and no request erases its file. Planting it would mean building that mechanism first.

## Cost

36 nodes in 6 racks with 30 witnesses, syncs of 8 ms and 1 ms each way, three alternating runs of `kaskade bench`. The machine had a load of 40 to 90 on 32 cores, so these are rough.

| Milliseconds | 0.2.0 | With witnesses |
|---|---|---|
| From the kill of a node to its epoch | 227, 226, 232 | 259, 241, 239 |
| The same for a rack of 6 | 236, 252, 242 | 278, 284, 257 |
| Write stall p99, node | 37, 32, 56 | 36, 40, 39 |
| Write stall p99, rack | 51, 45, 39 | 40, 268, 60 |

The round trip and the sync account for 10 ms. Takeovers need no epoch, so the stalls should not differ; the run with 268 ms also stalled at both restarts, and its cause was not examined.
A unit test checks that an epoch without row changes sends a witness under 100 bytes and causes one write. `src/monitor` shrank from 12,094 lines to about 9,700.
