# The main job on 1,200 nodes, against release 0.3.0

**Question for many machines.** At 1,200 nodes and 1.08 million requests a second, do the promises on stalls hold, and what is the next bottleneck?

**Answer.** The machines could not offer that rate without saturating a few of them, so no run at the peak is valid. At half of it, two of three runs are valid, with no failed request, and in the quieter one every affected group served within 1 s.
Release 0.3.0 failed requests in each of its four complete runs. A silent primary still stalls its groups for three times their control.

## Method

`workloads/full-size.json`: objects of 1 KiB, 5 reads for each write, for 52 s. A node is paused, another is killed and restarted twice, and a rack loses power for 8 s. Each rack of 40 nodes is two virtual machines of 8 cores with real syncs.
Three machines run the monitors and etcd, and 24 to 36 of 8 cores run a generator of 4 clients. All use `packet_batcher`. Each machine recorded its own pauses, and four sent UDP echoes through the same network, which measure its round trip under the load.

Between runs I left out the machines whose hosts withheld the most time, 22 of 110 in all. That helped little, since the noise moves. "New" is commit 678358ba in the first three such runs, and 3ecf9b92 in the last two. Both lack the client's later fix for starved threads (2715068e).

## At the peak

| Run, with ticks of 4 and 2 ms | Failed requests | Lag p99, ms | Read p50; p99, ms | Write stall p99 of the rack, ms: control; silent; returns | Clean after the return, s |
|---|---|---|---|---|---|
| New, 30 generators | 0 | 55, void | 34; 268 | 655; 1,016; 1,638 | 8.1 |
| New, 24 generators, beside `perf` on 7 machines | 0 | 136, void | 36; 1,376 | 815; 4,424; 3,228 | 11.9 |
| 0.3.0, on the same machines | 1,098,645 | 62, void | 31; failed | Failed | 13.1 |

No run had a violation; the first had 3 false down marks. In the second, a bare echo took 28.5 ms at the median, 68 at p90 and 281 at p99, against 10 ms before the load. So a read costs about one round trip of this network.
The median rack machine had 2.5 cores in nodes, 1.6 in the test network, 1.0 withheld, and 2.6 idle or waiting for the disk. The two worst had 4.0 and 4.3 withheld, and 0.3 idle. Their nodes had queues of seconds, and each group with a stall of over 3 s that I traced had one of its two remaining voters there.

With 36 generators, the median one had a read p99 of 5.4 s in a short run, and of 147 ms with ticks of 8 and 4 ms. A further pair of full runs with those ticks gave no report. In it a generator's host withheld 5.6 of its 8 cores, and the final read did not end in my limit of 75 s. Such episodes appeared only after I had given the generators a real-time priority, which may be their cause.

## At half the peak

540,000 requests a second, ticks of 8 and 4 ms, and generators with a real-time priority. An echo takes 21 to 23 ms. The order was new, old, new, old, old, new, on the same machines. No run had a violation or a false down mark.

| | Release 0.3.0 | New |
|---|---|---|
| Failed requests, all of one generator in each run | 762,344; 280,273; 454,131 | 0; **59,908**; 0 |
| Generator lag p99, ms; over 10 is void | 31, 27, 17 | 7.2, **83**, 1.5 |
| Read p99 of the median generator by lag, ms | 958, 85, 102 | 60, 63, 69 |
| False takeovers | 18,271; 19,773; 18,050 | 7,307; 12,688; 11,980 |
| Epochs a second before the rack's fault | 5.9, 13.8, 18.3 | 1.5, 1.4, 3.6 |
| Clean after the rack's return, s | 12.6, 8.8, 12.9 | 1.7, 2.0, 2.1 |
| Write stall p99 of the rack, ms: control; silent | Failed | 717; 315. Failed. 205; 319. |

The failures of the new build came from a generator with a lag p99 of 807 ms. "Clean" is not quite the same in both: the new monitors [keep a group clean](false-takeovers.md) through a change of term.

## Where the time goes

The last run. Cells are 50%, 90% and the last; for single requests, the median and the slowest 1%. Shares are cores of the median rack machine's 8.

| Phase | Measured | Limit, and how it is counted | Where the time goes | Why the last were last |
|---|---|---|---|---|
| First start, until clean | 1.9 to 2.5 s in the six runs | 1.5 s, as [before](where-time-goes.md) | Not profiled | No long tail |
| Read | 24, 72 ms | 21, 66 ms: an echo | 1.5 in nodes, 0.9 in the test network, 0.1 waiting for the disk, 0.4 withheld, the rest idle | As for the echo |
| Write | 42, 97 ms | 42 ms: two echoes | The same | The same |
| Write stall, a node's control | 60, 122, 353 ms | 42 ms | The same | 15 of the 30 slowest came from one generator |
| Silent node | 90, 252, 492 ms | 105 ms for the groups that it led: a round trip of silence, one of a probe, a hint and an offer, and a write | Waiting for timeouts; see below | The groups that it led |
| Node killed; restarted | 65, 136, 879 ms; 77, 175, 362 ms | 63 ms: a reset, a hint and an offer, and a write | As without a fault | The slowest had not been led by it. Not traced. |
| Again, without peering | 63, 100, 206 ms; 58, 76, 220 ms | 42 ms | The same | As in the control |
| A rack's control | 65, 99, 472 ms | 42 ms | The same | 25 of the 30 slowest came from one generator |
| Silent rack | 105, 213, 417 ms | 105 ms | As for the node | The groups that it led, and those with a remaining voter on a machine with 3.9 cores withheld |
| It returns | 64, 124, 555 ms | 42 ms | As without a fault | 25 of the 30 slowest had a voter on one machine with 2.7 cores withheld |
| Until it has 3 copies again | 2.1 s, for 50 MB | 1.3 s, mostly the start | Not profiled | Its nodes had all records after 1.8 s |

## What stands in the way

**The largest item of release 0.3.0** was a client on a busy host, which collapsed. [One window](one-load-controller.md) replaced its controllers, and the tables above measure that. The second was a cluster that needed 9 to 13 s to become clean under load.

**The largest item now is the trigger of a takeover.** These are the median stalls of the groups whose primary was hit, in the first 0.3 s, from the generators with a lag under 10 ms:

| In ms, three runs | Control | Killed | Silent node | Silent rack |
|---|---|---|---|---|
| New | 61, 64, 55 | 112, 100, 112 | 211, 206, 200 | 185, 165, 190 |
| Release 0.3.0 | 70, 63, 72 | 110, 162, 140 | 194, 262, 248 | 148, 234, 231 |

That is within twice the limit, but three times the control. By the rules, a client waits about 100 ms, twice the 75th percentile of writes, before it sends its hint. Only then does the third voter probe, for about 40 ms.
With a round trip of 2 ms the sync hides both. An earlier hint would add to 230 false takeovers a second. A probe that starts with the client's first suspicion, and counts only once a write is overdue, could save the 40 ms; it needs a new message, and was not built.

**At the peak, the machines stand in the way.** A request costs the nodes 133 µs there, and 163 at half the rate, since each wake-up serves fewer. With one voter down, a group waits for the slower of the other two, so one saturated machine sets the stall.
