# A disk that goes back in time

## The problem

Node A and node B hold an acknowledged write. A's disk loses it although it was synced, B is down, and C never had it. If A and C peer, the write
is gone while B's disk is intact. The monitors detect a rollback from the durable sequence in A's heartbeats, so the loss needs a rollback shorter
than the time since the last heartbeat that a monitor saw.

The promise check measured that window on real processes: writes were lost in 4 of 6 runs with only 5 puts between the snapshot and the crash, in 2
of 6 with 100 ms of load after them, and in 0 of 6 with 250 ms. With all monitors down the window has no bound (6 of 6).

## Options

| | Undetected rollback, other holder down | After a power cut in which one node does not return |
|---|---|---|
| A restarted voter counts once the other voters have reported or are marked down (default) | Loses the writes in the window | Every group serves |
| It counts only once all voters have reported (`wait_for_all_voters`) | Unavailable until B returns, and loses nothing | That node's groups stay down until it returns, or is wiped or declared lost |

`WaitingForAllVotersSurvivesAnUndetectedRollback` in `src/data/data_service_test.cc` runs the first column for the second option. The cost is
counted, not timed: in a cluster of 1,200 nodes, each node that stays away after a power cut blocks its 50 groups, 0.25% of all keys, for as long
as it takes an operator to act.

The first is the default. A power cut that kills a node is routine, and a disk that lies about its syncs is outside the fault model.
