# Surviving the loss of etcd

[Witnesses](map-witnesses.md) have replaced the mechanisms of this entry, which describes release 0.2.0.

## Problem

Safety rests on the map: terms must never repeat, and the voters must hold every committed entry. An etcd that is empty or
restored from a snapshot breaks both. With an empty one the monitors would place the groups anew, and the nodes would delete
every group that their new rows omit.

The next three sections describe the first design. [The last one](#a-restore-that-nothing-noticed) replaces its 2 s wait, its
fixed gap and `--force`.

## Detecting it

- **etcd's own identifiers.** Rejected: a copied data directory keeps them, so they prove nothing.
- **Epochs from the wall clock.** Rejected: it stops reuse, but not the return to old voters, and makes safety depend on a clock.
- **Claims.** Chosen. Nodes and monitors state the newest epoch that they know in messages that they send anyway, and a booting
  node states the newest term in its store. A monitor commits nothing while a claim is above its own epoch. If a linearizable read
  that began after the claim ends below it, the store has lost epochs. A monitor that has just started first waits for half of
  the nodes, or 2 s.

Claims miss one case. Nodes do not store the map, so after a stop of everything their only evidence is terms, and a voter change
raises no term. Each monitor therefore keeps a backup file, whose epoch is a claim too. It began as an option, and became the
default because without it that case silently returns to old voters.

A review found that only the leader's backup counted. If that monitor had been dead for a while, its stale backup could be
accepted. Beacons now claim the epoch of the backup too, and while the store is behind, the monitor that holds the newest epoch
leads. The new test then failed: the waiting boots made every standby take over from the "stalled" leader, and the wrong one
won. A store that is behind now causes no takeover, and a monitor refuses to rebuild while another holds a newer map.

## Repairing it

`rebuild-map` stores the newest map that it can find, 1,000,000 epochs later and with new terms. A voter change takes effect only
when its primary sees it, so the map is safe if every node that is up in it confirms that it saw no newer one. Otherwise the
operator must force it.

The store identities of rule O are not in the nodes' copy of the map. Running nodes repeat theirs in each status. A node that is
down and that no monitor remembers gets an identity that matches no store, so its next boot raises its generation. Trusting it
instead would let a wiped disk vote.

The repair is not automatic. An etcd that looks empty may be the wrong etcd, and two monitors that each refill another one would
split the cluster.

## A map that lacks voter changes

The first version let `--force` accept any map. A backup lags by up to a second, and a snapshot by hours. With old voters, a group
peers from stale or deleted copies, and the nodes that hold its newest writes delete it because their row omits them.

- **Sync the backup before publishing a voter change.** Rejected. Every monitor publishes, so each would sync a whole map in front
  of the next failover. Writing it before the commit instead saves voters that may never take effect. Neither helps a snapshot.
- **Refuse a map that is older than the stores' terms.** Rejected. It is safe only until the operator has no other map, and a voter
  change raises no term.
- **Derive the voters from the logs.** Chosen. A booting node reports where each of its logs ends. A committed entry is in two logs,
  and so in every log that ends at or after the shorter of them. The two highest logs of a group therefore hold all committed
  entries, whoever the voters were. If they are not on voters, their holders become the voters, and all other holders become past
  members, since they may have the only payloads. An absent voter stays a voter: its log may be the highest.

Logs can be compared only while nobody writes. While nodes run, they also claim the newest row version that a peer has shown them.
A write under newer voters needs two nodes with that row, so the rebuild refuses, even if forced, when a running node has seen one
or when two nodes have restarted and forgotten.

## A restore that nothing noticed

The design so far left three holes: a snapshot went undetected if all backups were lost, all nodes were stopped and no term had
begun since; `--force` guessed that silent nodes were destroyed; and nodes added after the backup were missed if every group
still had two stale copies elsewhere.

The first cannot be closed by detection alone. If etcd, the backups and the disks of all nodes that are present go back together,
the result is bit for bit a power cut. So there are three separate guarantees: no epoch is reused, any present witness stops the
monitors, and a witness that comes late is still recognized.

| Option | Why not |
|---|---|
| etcd's cluster ID, member IDs or raft term | `snapshot restore` makes a new logical cluster, but a copied data directory or a restored machine changes none of them |
| A lease on epochs that nodes store ahead of use | It bounds the lost epochs, but a snapshot from within the lease looks current. Its renewal needs a quorum of nodes, or failovers stop. |
| A blocking set of every group at each cold start | Not enough: the voters that a change removes may never see its row, and a lone voter of two can move the group by itself |
| Every node at each cold start | One dead disk among 1,200 would need an operator after every power cut |
| Sync each epoch on the nodes before using it | One more sync in every failover |

**Each leader skips.** An epoch follows its predecessor directly only if the same process committed that one, and had no failed
commit since. Otherwise it is a random 2^20 to 2^32 later. One process cannot reuse an epoch, because it remembers its own, and two
tenures meet only if their random ranges overlap. That needs no knowledge of whether etcd was restored. A fixed distance would
repeat itself when the same snapshot is restored twice. The cost is up to 4 more bytes for each term, and ugly numbers.

**Skipped ranges are stored** (the latest 4,096). Skipping alone would have made things worse: a late node's lost epoch would be
below the head and look valid. A claim inside a range proves a loss at any later time. That node gets no map, so it deletes
nothing, and the rebuild lists the groups that have had a term without it, and restarts them by rule X after a confirmation.

**Nodes store an epoch mark**: the newest epoch and the node IDs that they know, as one record of a reserved group, which
changed no format. It is written before any mutation under a newer row, and a crash keeps a prefix of the mutations, so it needs
no sync of its own. Other epochs are synced a second later. Whoever holds a write from a lost epoch therefore claims that epoch, and
whoever handed a group to a new node knows that node.

**A restarted monitor waits for witnesses**, not for 2 s: another monitor that has done so, or more than half of the nodes. A missing
backup is itself a sign of a lost machine, so then it needs a running majority or every node.

**The rebuild accounts for every node** that the map or any newer mark knows. Each reports an intact store, or the operator names
it and confirms the list of endangered groups. Reading the old code for this found a fourth hole: beside a destroyed store, the
highest log may be the only one with a committed entry, and the other voter could have peered without it. Such a group now
restarts from that log by rule X.

What remains: if no machine that is present remembers the lost epochs, groups serve from the old state until a witness returns.
That loss is reported then, but not prevented.

A wrong guess: that a lost epoch is always below the new leader's range. If the lost history had a change of leader too, it is above
half of the time, looks like an ordinary restore, and the rebuild silently preferred the witness's logs. The cluster test passed
twice and then failed. A group now also counts as diverged if a holder that the stored map has down has seen a higher epoch, and two
other holders have not. The same check for a witness that is still running has no test.

The stored-cluster test found one more bug, older than this work: after a power cut, a node at a new address was refused as a
duplicate, because the map said "up" and no witness existed to change that. A refusal now needs a status from the other process.

## A majority is no witness

A voter change needs only two nodes, the primary and the added voter. So a running majority that has seen nothing newer proves nothing. The simulator had
avoided the case. It now takes the snapshot just before a swap, hides later epochs from all other nodes, and cuts off the two witnesses after the restore.
With the old rule (`trust_majority_without_backup`), 20 of 17,831 seeds fail.

| Option | Result |
|---|---|
| Wait a second for the other nodes | Misses a witness that is cut off. Kept for monitors that have a backup, where it costs that second after a restart of all monitors beside a dead node |
| All nodes but one, since two have seen the row | The second may be a node that the snapshot does not know |
| Without a backup, every node | Chosen. It costs an operator's `rebuild-map` only if all monitors lose their files while a node is dead |

Reading the code for this found a second way in: a monitor saved the unverified map as its backup after a second, so one more restart lowered the requirement to
a majority. Only a verified map is saved now. The new schedules found bugs 19 and 20 of `bugs/simulator.md`.

What remains: backups that go back together with etcd while every witness is unreachable, or witnesses whose disks are lost too.

## The newest map need not descend from the stored one

In seed 840053 the cluster ran on a restored etcd and moved a group. A running node then showed a map of the lost history with a higher epoch, and the rebuild took it. The check for
this case required that the stored map has the witness down, but a node that only the monitors cannot hear stays up. Reading found three more ways in: a monitor that returns with
a backup of the lost history, a fetched map that outlived the restart of all nodes, and a log whose lost term is above the stored epochs.

| Option | Verdict |
|---|---|
| Compare the rows of the two maps | A row that both histories changed hides the fork |
| Mark every silent node down, or flag it in its ledger | Misses a witness that the snapshot does not know, and the first stops groups that still serve |
| A backup lists its gaps, so it is ignored if it skips the stored epoch | Chosen; exact |
| A node's map is used only if no pair of nodes is still on the stored epochs | Chosen. Otherwise all nodes restart, the stored map is the base, and the logs decide the voters. |

A log in a lost term above the stored epochs is now treated like one in a gap. It wins only if a second log has a lost term and the row was not settled, and its group is listed as at risk either way.

The simulator had reached this once in a million seeds. A third of its restores now fork on purpose: the lost epochs begin with a restart of the monitors, one node and perhaps one monitor remember them, and
drains move groups afterwards. With the old rule, 3 of 15,000 runs with a restore fail.

## Tests

`tests/cluster/test_map_rebuild.py` runs all of this on real processes: an empty or restored etcd under verified load, with and
without the monitors; a stopped cluster; groups that moved to unknown nodes; named, wiped and wrongly named nodes; the refusal
during the first 3 s; a snapshot with no backup and no new term; and a late witness after everything else went back.
`src/monitor/epochs/replication_test.cc` restores one snapshot 20 times without any witness and checks that no epoch repeats.

The simulator runs the skips, the marks and the wait for witnesses under all its faults. One run in 20 also restores
an old snapshot and rebuilds the map, which found bug 15 of `bugs/simulator.md`.

Larger epochs broke one thing that no test noticed: the benchmark kept 32 bits of a write's term. A search for narrowing found it.
