# The return after a site-wide power cut

## The problem

On 34df209, groups whose voters were all back waited 16 to 21 s in a staggered return, and the load generator fell seconds
behind. The candidates were the monitors' holds, the client's backlog, and the accounting of `bench`.

`workloads/site-restart.json` cuts the power of 480 nodes, and restarts a rack every 2 s from 6 s on. Five nodes stay absent
until 36 s. The load is 19,200 requests a second throughout, so 400,000 wait in the clients at the peak.

## Finding the cause

**Accounting.** The stall could not tell the causes apart. It is cut at the next fault, so every rack showed 2,000 ms, and it
includes the time in which a group's backlog drains. The new figure `resume_ms` runs from the fault that completes a group's
voters to its first acknowledged write. The excused groups were right.

**The monitors were the main cause.** With 500 requests a second the waits were the same, and no group peered before the eleventh
of 12 racks had started. Restarted monitors commit no epoch until most nodes have reported, so the groups of the first three racks
waited 17 s. The wrong guess was "holds": those come only with that first epoch. [Witnesses](map-witnesses.md) replace this wait.

**The client added 1.5 to 2 s, and caused the generator's lag.** A profile of its threads showed two costs, and its code a third:

| Cause | Share of the profile | Change |
|---|---|---|
| A ping asked for the map. A restarted node has no deltas, so each of 480 answered each client with all 8,000 rows. | About 15% | A ping asks for nothing. Replies name a newer epoch anyway, and the client then asks one node. |
| Each refused connection visited every request that had ever been sent, also those that wait in stalled lanes. | 12% | Those get no events. They learn of missed disconnects when they leave the queue. |
| 16,000 stalled lanes took turns in 2,048 slots of 0.4 s, so a group that served again was probed up to 3 s later. | | A group whose row or voter has changed gets 4 probes ahead of the others. |

Rejected: ending a lane's stall at a change of its row. After a power cut, most groups with two live voters still wait for the third, so
their whole backlog would enter the window and stall again. An index of the waiting requests by node would cost every request
an insertion, for a case that needs an outage.

## Figures

Three alternating runs each on an otherwise idle 32-core machine. All are void by the generator's lag. The three changes of the client
were measured only together.

| | Before | With the client's changes |
|---|---|---|
| Generator lag p99, ms | 1,384, 1,098, 631 | 84, 110, 91 |
| Resume p99 of the rack that lets the monitors start, ms | 3,342, 3,162, 2,851 | 1,393, 1,442, 1,253 |
| Resume p99 of the last rack, ms | 1,630, 1,532, 1,098 | 1,028, 1,319, 905 |
| Resume p99 of the third rack, s | 18.6, 19.3, 18.8 | 17.3, 17.5, 17.3 |
| False takeovers | 15, 6, 7 | 3, 0, 3 |

## With witnesses

The eighth rack completes their quorum, 6 s before the monitors used to start. The groups of the first six racks then served within 0.7 s. But those
of the next three took 2.2 to 5.2 s at p99. The guess was a slow boot or peering. At 1,500 requests a second all of them served within 0.7 s,
and the monitors' logs were alike at both rates, so it was the client again: the first epoch changes 4,000 rows, most of whose
groups still wait for an absent voter, and their prioritized probes came first. The map cannot tell them apart, since nobody has marked the absent nodes down. The client's
own suspicions can. A group with a suspect voter now gets no priority, and a node's boot ends its suspicion.

| Resume time from the quorum or the last voter, ms | Every changed group first | Only those without a suspect |
|---|---|---|
| p99 of the rack that completes the quorum | 3,228, 3,801, 3,392 | 606, 913, 786 |
| p99 of the next rack | 2,196, 2,900, 2,589 | 512, 455, 729 |
| Slowest group of the run | 3,337, 4,453, 4,131 | 1,442, 937, 1,278 |

The two columns are separate series of three runs. The generator still lags by 57 to 95 ms; its cause is not found.

## What witnesses cost other faults

`workloads/stall-rack.json` at 1,000 nodes, alternately on 34df209 and on commit bc35802. Write stall p99 in ms; no run is void.

| Fault of a rack | 34df209 | With witnesses |
|---|---|---|
| None (control) | 32, 23, 29 | 49, 32, 24 |
| Killed | 93, 74, 69 | 79, 70, 84 |
| It restarts | 74, 38, 39 | 43, 37, 38 |
| Paused | 67, 39, 38 | 38, 37, 39 |
| It resumes | 46, 38, 35 | 48, 47, 35 |
| Isolated | 89, 44, 38 | 40, 38, 42 |
| Healed | 47, 34, 33 | 40, 36, 39 |
| Loses power | 42, 46, 61 | 42, 41, 47 |
| It restarts | 48, 58, 42 | 51, 57, 111 |
| From the kill to the map | 309, 303, 318 | 317, 316, 332 |

A first series of `stall-node` and `stall-no-monitors` is useless: the host withheld 45 to 226 CPU-seconds from each pair of runs, 9 of the 12 are void, and the
controls reached 1,101 ms on 34df209 and 424 ms with witnesses.
A second series compared 34df209 with commit d9f4018. The host withheld 296 CPU-seconds from the first pair of runs of 34df209, whose `stall-node` is void,
89 from the first pair with witnesses, and at most 7 from the others.

| Fault | 34df209 | With witnesses |
|---|---|---|
| None, on a node's groups | 147, 25, 23 | 23, 23, 22 |
| A node is killed | 232, 33, 28 | 33, 29, 33 |
| It restarts | 156, 26, 24 | 24, 23, 23 |
| A node is paused | 165, 40, 37 | 40, 36, 36 |
| A node is isolated | 65, 41, 34 | 40, 40, 39 |
| A node loses power | 113, 39, 37 | 35, 34, 39 |
| It restarts | 32, 78, 23 | 29, 27, 22 |
| None, on a rack's groups, in the runs without monitors | 31, 25, 23 | 49, 23, 23 |
| A node is paused while all monitors are down | 47, 37, 35 | 41, 40, 37 |
| A rack loses power while all monitors are down | 194, 41, 40 | 76, 43, 34 |

No difference exceeds the spread between runs, apart from about 10 ms more from a kill to the map, for which no write waits.
