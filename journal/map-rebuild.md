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

## Tests

`tests/cluster/test_deployment.py` drains a node after a snapshot, and then replaces etcd with an empty one or with that snapshot:
under verified load with the monitors alive, under verified load with the monitors and their backups lost too, and with the whole
cluster stopped. All six cases end with the newer voters and no lost write.
