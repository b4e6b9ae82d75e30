# Surviving the loss of etcd

## Problem

Safety rests on the map: terms must never repeat, and the voters must hold every committed entry. An etcd that is empty or
restored from a snapshot breaks both. With an empty one the monitors would place the groups anew, and the nodes would delete
every group that their new rows omit.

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

Still undetected: etcd restored from a snapshot, all backups lost, all nodes stopped, and no new term since the snapshot.

## Tests

`tests/cluster/test_deployment.py` drains a node after a snapshot, and then replaces etcd with an empty one or with that snapshot:
under verified load with the monitors alive, under verified load with the monitors and their backups lost too, and with the whole
cluster stopped. All six cases end with the newer voters and no lost write.

Two more cases move all groups to other nodes, two of them new, write there, kill everything, and rebuild from the backups or the
snapshot of before.
