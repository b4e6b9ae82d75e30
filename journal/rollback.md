# A disk that goes back in time

## The problem

Node A and node B hold an acknowledged write. A's disk loses it although it was synced, B is down, and C never had it. If A and C peer, the write
is gone while B's disk is intact. The monitors detect a rollback from the durable sequence in A's heartbeats, so the loss needs a rollback shorter
than the time since the last heartbeat that a monitor saw.

The promise check measured that window on real processes: writes were lost in 4 of 6 runs with only 5 puts between the snapshot and the crash, in 2
of 6 with 100 ms of load after them, and in 0 of 6 with 250 ms. With all monitors down the window has no bound (6 of 6).

## What cannot be done

Take two histories. In one, everything loses power at time T, and B never returns. In the other, C and the monitors fail at T, A and B
go on for an hour, and A is restored to T. A, C and the monitors are then bit for bit the same. So a group must either wait for B after
a power cut, or refuse writes in the second history, or lose them. Every other history leaves evidence somewhere, and the work was to use it.

## Options

| Option | Closes | Costs | Verdict |
|---|---|---|---|
| A restarted voter counts once the others have reported or are marked down | Rollbacks with B up | Nothing | The first default |
| It always waits for all voters (`wait_for_all_voters`) | Everything | Each node that stays away after a power cut blocks its 50 groups until an operator acts | Off |
| Refuse writes on 2 voters while no monitor answers | All but the last seconds | With the monitors down, a dead replica stops writes, which it does not now | Not built |
| Every peer remembers the highest sequence that it saw, in appends and acknowledgements too | Most of the 200 ms, in a large and busy cluster | A field in each message. It does nothing in the measured case: C is down and B is dead. An append that tells C the sequence also gives it the entry. | Not built |
| A heartbeat to the monitors after each sync, while a peer is down | The 200 ms, if monitors are up | About 125 datagrams a second from each node to each monitor, during a rack's failover | Not built |
| The map records since when a node is down | Groups whose C was marked down | A new map format, and nothing if C fails after the monitors | Not built |
| Voters record their partners on disk | Both measured cases | See below | The default |

The record works although it is on the disk that goes back. A restore to a later time keeps it. A restore to an earlier time removes
a synced write that the monitors have heard of, which they detect. If they were gone, C recorded that, and C's disk is intact.

A node cannot tell that silent monitors are gone, so the leader now echoes one heartbeat a second, and only while it can save sequences.

## Results

Real processes, 3 nodes (`tests/promises/test_rollback.py`). "Before" is the same build without the record and the echo.

| C is down for 2 s, then | Failed runs before | Now |
|---|---|---|
| Snapshot, 5 puts, crash | 1 of 6 | 0 of 3 |
| The monitors die, snapshot, 100 puts, crash | 9 of 9; 75 to 106 violations in the 3 that were counted | 0 of 3 |

The cost in availability is one more case in which a group waits: it ran for over a second on 2 voters, or over 2.5 s without monitors,
its voters then crashed, and one of those does not return. A power cut, also one that is staggered by under a second, and a shutdown of one
node after the other do not wait (`src/data/rollback_test.cc`). Monitors that lose power 3 s before the nodes do cause the wait.

The cost in work is one sync on each peer of a failed node, 1 to 2 s after the failure, and one datagram a second for each node. It is below the
noise of 4 alternating runs with 36 nodes, 8 ms syncs and 3,000 requests a second on 8 cores. The machine slowed down from run to run,
and the last run without the record was void. An attempt with 100 nodes was void throughout.

| p99 write stall, ms | With the record | Without |
|---|---|---|
| Crash | 40, 40, 36, 53 | 39, 40, 60, 47 |
| Rejoin | 21, 21, 38, 39 | 38, 22, 48, 62 |
| Power loss | 129, 130, 166, 160 | 136, 135, 142, 305 |

What remains is in `docs/testing.md`: the pair of histories above, with a margin of about 4 s, and the last 200 ms while C lags or has only just failed.
