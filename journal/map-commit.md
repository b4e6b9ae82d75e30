# Committing the map: compare-and-swap, no lease

## Problem

The commit of an epoch lies between the detection of a failure and the failover, also when the failed rack holds the leading
monitor or etcd's leader. A lease would add its whole duration to that case.

## Design

Each epoch is one etcd transaction that compares the head epoch. Two leaders are therefore safe, and leadership is only a hint:
beacons every 30 ms, a takeover after 150 ms of silence or at once on a connection reset. A takeover commits nothing by itself,
so two monitors that cannot hear each other cause no epochs. A standby also acts if a failure, boot or voter change has waited
1.5 s without any epoch, which covers a leader that hears the monitors but not the nodes.

After SIGSTOP of the leader, a standby led after 157, 146 and 159 ms (30 nodes, loaded machine).

- A request that times out goes to the next member. The failure branch of the transaction reads the epoch's key, so a retry that
  finds its own value has succeeded, with no extra round trip.
- Attempts time out after 75 ms, or 4 times the recent latency. With one of three members frozen, 9 commits on a loaded machine
  took 3, 3, 4, 273, 277, 317, 330, 356 and 547 ms (`monitor_process_test`). More than a third were slow, presumably because the
  test freezes the next member at once, and an election often moves the leader there.
- Appends have their own thread and connection, so that they never wait behind a snapshot or the sequence table.
- Values over 256 KiB are written as chunks under a random prefix before the transaction names them. Reads are paged at one
  revision.
- With injected delays, a commit pays 4 network delays and one sync: to etcd's leader, to its followers, and back.

At 1,000 nodes with 1 ms and 8 ms injected, the leader logged the commit 19.1 ms after the verdict for a crash and 17.4 ms after
it for a silent node. The floor is 12 ms plus etcd's own 2 to 5 ms.

## Starting

Registering 1,000 boots as they come would appoint the first nodes primary of all their groups, and hand most of them back
later. When no group can be serving, the monitor instead collects boots until all nodes have asked, or none has for 2 s.

| 1,000 nodes, 20,000 groups, quiet machine | Until all groups serve | Epochs |
|---|---|---|
| First start, 3 runs | 6.0, 5.0, 6.7 s | 1 |
| Restart after SIGKILL of everything, 1 run | 4.6 s | 1 |

In the restart, sending the snapshot to all nodes took 3.5 s of that. An idle monitor used 4 to 5% of a core and 51 MB.

## Boots and generations

A delayed `BootRequest` from a store that has since been wiped looks like another wipe, and would displace the live process. A
list of retired store IDs does not help if that store was never registered. So a boot that changes the store ID must echo the
node's current incarnation, which makes it a compare-and-swap. That costs one round trip, only after a wipe or a rollback.

Saved sequences carry the incarnation in which they were seen. Otherwise a monitor that has missed the epoch of a boot would
compare the repeated request with what that same process has written since, and call it a rollback.

## A bug found by reading the epoch log

After a run at 1,000 nodes, the log showed an epoch of 4 rows every 220 ms that never stopped. Four groups had lost two voters,
one of them evicted. The primary started a change that dropped the evicted one, saw that it lacked a second live voter, aborted
by asking for a new row version, and began again. Each round woke every node. A primary now starts no change without 2 live
voters. The rate limit on background epochs had kept the fault cheap, and so also hid it from every test.
