# Reads: pairs, confirmations and leases

## Problem

A linearizable read must prove that the primary's term has not ended. There are three proofs: a second voter's answer (pair
read), a round trip from the primary to a voter (primary read), and a promise that holds for a time (lease).
[client-hedging.md](client-hedging.md) compares the first two. A lease is the usual answer and the cheapest in messages, so it
had to be built and measured before it could be rejected.

## The lease

`src/group/read_lease.*`, behind `read_lease_ms`. The confirmation counter of primary reads is the grant, so there is no new message.

| Question | Choice | Rejected |
|---|---|---|
| Who renews? | A read in the second half of the lease, without waiting | A timer: every idle group would send messages |
| How long does a new primary wait? | Until the latest grant of its blocking set expires; reports carry the rest. Failure detection overlaps the wait, and a group without recent primary reads does not wait. | The whole lease after peering |
| Where does it wait? | Before it appends its no-op | Before it commits: two replicas could prove a new entry meanwhile, and a voter change could remove the grantor |
| A restarted voter? | Counts its boot as a grant | Writing grants to disk |
| A voter change? | The quorum is evaluated against the current voters for each read | Keeping only an expiry time |
| Entries that two replicas prove first? | The read still waits for the key's uncommitted entry | |

It assumes that every monotonic clock runs within 1% of real time. The simulator's clocks have offsets but no rate error, so that
margin is not tested.

One trap, found by reading the event loop: it read the clock once, before the sockets. A process that is paused between the two
would check a new request against an old time, and date a grant before its send. The loop now reads the clock again before it
polls, and all lease times are taken there. So a leased read passes through the read barriers, and is not answered in its handler.

## Measurements

All on a 32-core machine with other load (load average 19 to 45), so CPU figures are indicative. Three runs each, alternating,
except the 50 ms lease, which ran afterwards. No run had a violation or a failed request.

`workloads/read-policies.json`: 60 nodes, 600 groups, 1 ms delay, 8 ms syncs, 3,000 operations a second, Zipf 1.1. Times in ms; a
stall is the worst of 30 affected groups.

| | Pair | Primary | Lease, 500 ms | Lease, 50 ms |
|---|---|---|---|---|
| Read p50 | 2.4, 2.5, 2.4 | 4.5, 4.7, 4.6 | 2.4, 2.5, 3.0 | 3.0, 3.7, 3.5 |
| Read p99 | 4.9, 5.5, 3.1 | 11.6, 12.1, 12.3 | 11.8, 12.5, 13.6 | 11.6, 11.8, 11.7 |
| Crash: read stall | 13, 13, 14 | 41, 55, 49 | 425, 473, 510 | 56, 52, 55 |
| Crash: write stall | 39, 51, 49 | 40, 52, 47 | 430, 473, 514 | 62, 52, 55 |
| Power loss: read stall | 15, 17, 36 | 159, 177, 197 | 508, 513, 493 | 153, 163, 162 |
| Power loss: write stall | 145, 145, 162 | 156, 177, 194 | 512, 512, 496 | 154, 165, 163 |
| Node CPU, µs an operation | 337, 315, 321 | 518, 441, 444 | 326, 352, 329 | 436, 412, 400 |

12 nodes, 120 groups, no delays, 20,000 reads a second of 4 KB from 2 clients. At this rate wake-ups dominate the cost.

| µs a read | Pair | Primary | Lease, 500 ms |
|---|---|---|---|
| Node CPU | 78, 86, 84 | 145, 125, 165 | 70, 68, 66 |
| Client CPU | 64, 71, 71 | 48, 44, 54 | 57, 55, 57 |
| Latency p50 | 338, 248, 227 | 548, 768, 302 | 236, 250, 196 |
| Node CPU in an earlier series, at load average 39 to 46 | 51, 56, 88 | 72, 75, 171 | 38, 58, 62 |

The guess was that a lease halves the CPU of a pair read, since it halves the messages. It saves about 18% where groups are busy, and
nothing on 600 groups, where most groups see too few reads to keep a lease. For that, every change of primary stalls reads and
writes for up to the lease, planned handoffs included. A lease short enough to hide behind failure detection is little better than
none. **Pair reads stay the default**, and safety needs no clock. Throughput at saturation was not measured with leases.

## Reads that do not wait for an uncommitted write

With skewed traffic the hottest keys often have a write in flight. At first the primary waited for its commit, and a replica returned
the newest entry that it had received, which no pair can prove until both have synced it. Either way the read paid for a sync.

The write is not acknowledged, so the read may be ordered before it, unless another read has already shown it. Only two replicas
that both hold it durably can have done that. So a replica now ignores entries of the current term that it has not synced. The primary
answers at once with the committed record and `pending_index`, and the client accepts that if the other voter's durable index is
lower. Otherwise it asks again, which costs more than a fast sync; hence `pending_read_sync_time`.

The primary's half by itself (`pending_read_sync_time` of 1 h against 2 ms): 12 nodes, 1 ms delay, 8 ms syncs, 3,000 operations a
second, 10% overwrites, Zipf 1.1, alternating runs. The replica's half was on in both, and was not measured by itself.

| | Waits | Answers at once |
|---|---|---|
| Read p50, ms | 2.3, 2.4, 2.4 | 2.4, 2.4, 2.4 |
| Read p99, ms | 8.2, 8.6, 9.3 | 4.6, 4.6, 4.6 |
| Node CPU, µs an operation | 294, 292, 309 | 281, 283, 287 |

The p99 is now two round trips. Primary and leased reads cannot use the rule, since no second voter answers; their p99 above shows it.

## Checks

The Spin model covers both halves ([model-checking.md](model-checking.md)). One simulator seed in ten has a lease, and the planted
bugs `skip_lease_wait` and `lease_never_expires` give stale reads. With ordinary faults they took 9,204 and 6,627 seeds, since a deposed
primary normally hears of its successor at once. With long leases, frequent appointments and delayed notices, `skip_lease_wait` fails 1
seed in about 300.
