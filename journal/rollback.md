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
node after the other do not wait (`src/replication/election/rollback_test.cc`). Monitors that lose power 3 s before the nodes do cause the wait.

The cost in work is one sync on each peer of a failed node, 1 to 2 s after the failure, and one datagram a second for each node. It is below the
noise of 4 alternating runs with 36 nodes, 8 ms syncs and 3,000 requests a second on 8 cores. The machine slowed down from run to run,
and the last run without the record was void. An attempt with 100 nodes was void throughout.

| p99 write stall, ms | With the record | Without |
|---|---|---|
| Crash | 40, 40, 36, 53 | 39, 40, 60, 47 |
| Rejoin | 21, 21, 38, 39 | 38, 22, 48, 62 |
| Power loss | 129, 130, 166, 160 | 136, 135, 142, 305 |

What remains is in `docs/testing.md`: the pair of histories above, with a margin of about 4 s, and the last 200 ms while C lags or has only just failed.

## The strict rule replaces partners

Partners left a window: a test that killed the third voter, made one put and restored the snapshot lost that put in 8 of 8 runs. Any rule that lets two restarted
voters peer alone has such a window, by the pair of histories above. So the strict rule is now the only one, and the work moved to making it rarely apply: a restarted
voter counts at once if it can prove that its disk is intact. Partners, their record, their report and `wait_for_all_voters` are gone; 0244dab is their last commit.

| Restart | Proof | Cost |
|---|---|---|
| The process crashed | A mapped file in tmpfs holds the durable sequence | One store to memory for each sync |
| Graceful stop, then possibly a reboot | The store's last record says that this boot ended here | One mutation |
| Power loss or kernel panic | None | The group needs the third voter until this one has caught up |

**The graceful stop needs no epoch.** The first design had the stopping node commit its final sequence through the monitors. That needs a new epoch format, one more
commit for each stop, and monitors that outlive the nodes, which they do not in a planned shutdown of a site. But a record *on the suspect disk* is enough. A rollback to
before the record removes it. A rollback to the record of an earlier stop gives a boot count that the monitors have already committed, so the store gets a new generation.
Both proofs are valid for exactly the next boot count. Carrying a proof over boots that never registered was rejected: such boots raise the count past the monitors' record.

**"Caught up" was too weak.** The follower cleared `restarted` when it had *received* the primary's *commit* index. A model gave a stale read for each half: two followers
can prove an entry to a reader before the primary commits it. It now needs the primary's last index, durably. An append does not say whether it reaches the last index, and
its encoding cannot change without breaking a rolling upgrade. Inferring it from the append's size fails for the empty probes of an idle group. So a follower in a term that
is older than its boot asks for an `Admission`, which names the index. That adds one round trip to a rejoin, off the clients' path. A primary of 0244dab cannot answer, and
there the follower uses the commit index, durably.

**Cases that still wait, and a proof that was not built.** A voter that lost power and a second that fails within the next 30 s (the eviction delay) stop their shared groups until both are back,
although the third voter usually holds all that the first ever acknowledged. It could vouch if the primary had seen the first marked down, and the third had then matched the
primary's last index. That needs the continuity of the down mark across three nodes' maps, and no model covers it. A shorter eviction delay closes the same cases with a proven
rule, but makes each flap cost two voter changes for each group.

## What 3 durable records for each write would cost

Then two voters could serve after a power cut without the third, since one of them may have rolled back and the other still holds the write. The commit
"Experiment: commit a write only when 3 voters hold it" changes only the commit quorum: every voter that is not marked down must hold the entry. That is a lower bound on the cost,
since a real design also needs a witness in place of a voter that is down.

3 nodes, 1 group, 400 puts of 4 KiB a second for 4 s, 1 ms messages, 8 ms syncs; three alternating runs. The machine was shared, with a load average of 85 to 97 on 32 cores.

| Write p50 / p99, ms | 2 records | 3 records |
|---|---|---|
| No fault | 17.7 / 24.7, 17.8 / 23.2, 17.5 / 22.3 | 18.8 / 27.5, 19.6 / 26.0, 20.1 / 31.5 |
| One follower syncs in 40 ms | 19.3 / 24.7, 19.1 / 26.2, 18.8 / 28.8 | 67.1 / 86.5, 67.6 / 88.1, 67.6 / 89.1 |
| One follower goes silent after 1 s | 18.4 / 22.7, 18.7 / 24.6, 18.8 / 150.5 | 18.8 / 219, 19.1 / 206, 19.6 / 224 |

The 150.5 ms includes a change of primary, which no other run had. Without faults the third record costs 1 to 2.5 ms at p50. The real price is the tail: every slow disk slows all
50 groups of its node, and every silent node stalls them for a failure detection, instead of only the third that it leads. Those are daily events, and a site-wide power cut is not.
So writes stay at 2 records, and an operator [releases the waiting groups](releasing-groups.md).
