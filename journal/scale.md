# Separate machines: what broke

Virtual machines whose traffic passes through a user-space tunnel, one thread on each machine. The round trip is about 2 ms, and syncs are real.
Their processors differ by up to a factor of 2.

## Six machines, faults from outside: the first run

12 nodes on 6 machines of 2 cores, 2 generators, 2,000 operations a second with objects up to 64 MB, for 150 s. Faults: a power loss that drops unsynced
writes, a partition of the monitor leader's machine, a one-way partition, a frozen machine, a disk capped at 20 operations a second, 5% packet loss, and
clocks stepped by an hour in both directions on servers and on a generator. Result: 0 violations and 0 failed requests in 1.07 million, and write stalls
of 106 to 383 ms at p99. The machines ran at 80% CPU, so the run is void as a measurement (generator lag 21 ms). It had one false down mark.

## 1,200 nodes on 30 machines: the first attempt

The cluster was clean 6 s after its processes started.

**The peak of 1.08 million operations a second could not be offered.** The tunnel thread saturates at roughly 5,000 operations a second for a generator,
and at about 2,000 for a rack, and then drops packets.

| Offered | Result |
|---|---|
| 18,000 | Read p99 11 ms; machines 14 to 59% busy, of which the nodes are 2 to 10% |
| 45,000 with dense probes | Node faults stalled writes for 71 ms. The rack's probes saturated their generator's tunnel, and 9,630 requests timed out. |
| 60,000 | Sustained without a failure, at a read p99 of 819 ms |
| 150,000 | 49,500 completed, and 939,000 requests timed out after 20 s. 3% of a generator's segments were retransmissions. |

No run had a violation. The last one shows that a network which drops packets is an overload that the client's window (`overload.md`) does not prevent:
56 clients may have 229,000 requests in flight.

**Two bugs that only a real partition showed.** The injected partition holds bytes back, and keeps connections alive. A real one does not.

1. Connections time out on one side during the partition. After it heals, the other side's next segment is answered with a reset, which the detector took
   for a crash. About 30 of the 40 returned nodes were marked down again. Now a node that has just returned needs a *refused* connection, and its own
   reports of resets do not count.
2. Then 4, 6 and 18 false marks remained in three runs, now as "partitioned". They were true in a way: connections to the returned nodes were in TCP's
   exponential backoff, and stayed silent for seconds. A node that is marked up now has its stalled connections replaced. The next run had none.

## Three sizes

15 operations a second for each node, 1 KB objects, one run each. Stalls are the worst p99 of the node faults (a kill and restart, and a node that flaps
twice), and of a rack that is cut off.

| Nodes | 200 | 600 | 1,200 |
|---|---|---|---|
| Read p99, write p99, ms | 8.7, 21 | 10, 20 | 11, 18 |
| Node: write stall, read stall, ms | 46, 26 | 54, 39 | 78, 58 |
| Silent rack: write stall, read stall, ms | 161, 13 | 190, 25 | 209, 47 |
| Silent rack: map to write, ms | 114 | 141 | 95 |
| Busiest monitor: percent of a core, KB/s of TCP | 2, 31 | 3, 90 | 5, 179 |

The rack's probes ran every 250 ms, so its stalls are lower bounds by up to that much for a single group. A second run at 1,200 nodes, after the second
fix, gave a write stall of 416 ms, a read stall of 53 ms and 19 ms from map to write; its nodes were detected over a longer time.

The monitors' traffic grows in proportion to the nodes, and their CPU more slowly. Nothing measured grows faster than the cluster.

## Carrying the peak

**What the tunnel costs.** UDP echoes between two machines of 8 cores, one second each:

| Bytes | Offered a second | Echoed a second | MB/s each way | Round trip p50, ms | Tunnel thread, percent of a core |
|---|---|---|---|---|---|
| 100 | 1,000 | 1,000 | 0.1 | 2.0 | 10 |
| 100 | 8,000 | 7,999 | 0.8 | 1.6 | 44 |
| 100 | 50,000 | 49,995 | 5 | 2.0 | 54 |
| 1,400 | 30,000 | 30,000 | 42 | 5.5 | 41 |
| 8,000 | 12,000 | 8,153 | 65 | 67 | 41 |
| 58,000 | 1,500 | 1,117 | 65 | 70 | 20 |

One pair carries 65 MB/s, and one machine received 270 MB/s from 13 others. Packets to *one* peer are cheap, since the tunnel combines them. So the earlier
limit was presumably its work for each peer and wake-up. At the peak a rack has 115,000 packets a second out and 150,000 in, spread over 45 peers.

| Option | Judgement |
|---|---|
| Coalesce in the product, or acknowledge less | Not tried. A client sends a node about 25 messages a second, so there is nothing to combine without waiting 40 ms. Pure acknowledgements are about a fifth of a rack's incoming packets. |
| A relay on each machine, in the product | Not tried. It adds a hop and a failure domain for the sake of a test network, and hides the resets that the detector uses. |
| More and smaller generators | Not tried. It does not help the racks, and gives each of them more peers. |
| Batch IP packets below the product | Built: `tests/packet_batcher`. The product and its TCP are unchanged. |

On 3 racks and 2 generators at a tenth of the peak, which is the same load for each rack (108,000 offered, one run each):

| Batcher | Completed a second | Read p50, ms | Nodes' cores, of a rack |
|---|---|---|---|
| Sends every 4 ms, delivers each datagram on arrival | 67,000; 80,000 | 1,040; 620 | 3.9–4.5 |
| The same with the data in memory (wrong guess: the disk) | 83,000 | 449 | 2.8–3.8 |
| The same with 12 receiving threads (wrong guess: one saturated thread) | 79,000 | 639 | 4.3–4.7 |
| Real-time priority, delivery grouped by port; sends every 2 ms, delivers every 0.5 ms | 108,000 | 9.3 | 2.8–4.4 |
| The same, every 2 ms and 2 ms | 108,000 | 11.6 | 3.9–4.1 |
| The same with `SCHED_BATCH` for the nodes | 108,000 | 11.1 | 3.3–4.1 |
| The same, every 4 ms and 4 ms | 108,000 | 16.3 | 2.9–4.0 |

`ss` found the queue: megabytes in the batcher's receive buffers, while its threads competed with the 40 nodes that they woke. Priority and grouping were
changed together, so neither was measured by itself. At full size, 4 ms and 2 ms gave a read p50 of 20 ms, and 4 ms and 4 ms gave 25 ms.

**Nothing in the data path, the monitors or the generators broke at the peak.** A generator needs 0.3 to 0.4 GB for 66 s. Merging 83 million requests takes
82 to 131 s and 9 GB. 40 nodes share their disk's flushes, 1,300 to 5,300 a second. All the bugs were in what happens around a fault.

## What the peak and real machines showed

| Problem | How it showed | Fix | Result |
|---|---|---|---|
| Two slow nodes stretched every timeout. A monitor mostly probes slow nodes, and one machine that lost 2.5 cores to its host has 40 of them. | Verdicts after 0.7 to 1.3 s, with "round trip 265" beside "cluster lag 44" in the log | Round trips count by rack, and the cluster's value needs two racks plus one in ten | Verdicts after 0.32 to 0.38 s, on other machines that were less disturbed (cluster lag 16) |
| A rebooted machine resets the connections to its old processes, which counted against the new ones. `kill` and the injected power loss close them earlier. | 13 of 80 restarted nodes were marked as crashed within a second | For 16 s after such a boot only a refused connection counts | None in that time, but see the next row |
| Idle connections outlast any such time | 6 false marks, 18 to 28 s after the reboot, when a hint made nodes probe over connections from before it | A node that is no observer needs an answer from this incarnation, or a second reset. A booting node connects to its observers. | None in 7 runs |
| One lost segment takes TCP 200 ms, longer than the probe timeout. This is probably the first run's false mark too; its logs are gone. | 4 false marks in 10 s of 5% loss on six machines, nearly all verdicts with one witness | The monitor repeats its probe every 15 ms, so that TCP sees the gap; and two witnesses | 0 in 40 s. The lossy nodes now keep their primaries, so the write stall p99 rose from 154 to 289 ms. |
| A monitor that is cut off *with its rack* has witnesses that answer it. It judged all other nodes silent after 75 ms, and only the partition kept that from etcd. | Its log, on six machines | The fast verdict needs witnesses in two racks; one suffices after 500 ms | It reaches that verdict after 502 ms, when another monitor has committed |
| That monitor kept its verdicts, and led when the partition healed before its stalled connections did | It marked 6 healthy nodes down, in 1 of 7 runs. It had judged over 1,000 silent. | A witness must be up in the map, and a sole one must not have just returned | None in 2 runs, which proves little; a unit test replays it |
| A read of a hot group that got no payload from a returning replica fetched it over a bulk connection. Those are nearly always new, at 3 round trips each. | Read stalls of 200 ms after each restart, three times the write stalls. With a 2 ms round trip it looks like noise. | The read starts again at the primary | 128–179 ms to 70–76 ms, on one machine with 6 ms of injected delay (6 and 3 restarts) |

The test of stale connections after a partition could not fail: it called the detectors directly, so they did not report before the next probe was answered.
Removing the fix showed that. The first version of the last fix did not restart a read whose request to the primary was still in flight, and left 78 to 145 ms.

## All runs with faults at 1,200 nodes

Each had 0 violations and 0 failed requests, and completed the offered rate. The leaders' location was checked 1.5 s before their rack's fault. Stalls
are the write p99 in ms. The rows are three different sets of machines (first row, next two, the rest), so only the verdict times above isolate a fix.

| Offered | Generators | Lag p99, ms | Node killed | Node paused | Silent rack | Leaders' rack | False marks | Note |
|---|---|---|---|---|---|---|---|---|
| 1,080,000 | 14 | 13.8, void | 681 | 1,020 | 1,794 | 2,073 | 4 | Before all fixes. 9 more marks fell in the second that the report excuses. |
| 1,080,000 | 16 | 11.8, void | 332 | 656 | 733 | 741 | 6 | Idle connections |
| 270,000 | 16 | 2.7 | 62 | 253 | 301 | 485 | 0 | |
| 1,080,000 | 20 | 4.0 | 329 | 508 | 983 | 680 | 6 | The monitor that was cut off |
| 270,000 | 20 | 1.0 | 64 | 258 | 332 | 684 | 0 | |
| 1,080,000 | 20 | 5.0 | 287 | 931 | 831 | 1,012 | 0 | |
| 270,000 | 20 | 0.9 | 73 | 224 | 281 | 428 | 0 | |
| 1,080,000 | 20 | 5.2 | 460 | 683 | 885 | 889 | 0 | |
| 1,080,000 | 20 | 5.4 | 215 | 623 | 614 | 1,212 | 0 | All fixes |
| 1,080,000 | 20 | 5.8 | 374 | 765 | 672 | 1,679 | 0 | All fixes. A round trip of 188 ms stretched the timeout to over a second. |

Percent of each machine's 8 cores in the last run. Racks, of which the first three have monitors: 73 87 89 80 78 66 84 79 81 86 89 83 82 86 77 88 87 86 90
70 79 86 84 83 90 85 79 83 81 81. Generators: 54 56 56 57 57 57 58 58 62 52 61 52 57 58 53 60 56 65 57 65. The nodes take half of a rack's time, about 95 µs
for each operation; in a profile three fifths of that were in the kernel.

**Left open.**

- At the peak a group's longest wait mostly measures the busiest machines: a flap that makes no group peer "stalls" as long as a crash. Judging the stall
  targets at this rate needs a real network, or more cores for each rack.
- Recovery became slower between the second and third set of machines. A rack was clean 4.1 to 4.8 s after its return at the peak, and then 10.6 to 12.8 s;
  at 270,000, 2.0 to 2.5 s and then 4.5 to 6.6 s. Recovery pacing by reply delay came in between, and the batcher's jitter exceeds its target.
- The timeout is four times a decaying *maximum*, so one disturbance of several racks delays a verdict for seconds afterwards.
- If a cut-off monitor can still write to etcd while it reaches only its own rack, that rack's witnesses suffice after 500 ms.

## With copysets, at three sizes

The sections on its [load](#method-and-load-of-commit-d93c55a) and [stalls](#stalls-of-commit-d93c55a) have the runs of commit d93c55a, each at the peak's load for a node. Against the runs above, a rack is clean after 2.6 to 4.0 s instead of 11 to 13,
which confirms that [pacing](recovery-pacing.md) was the cause. A crash stalled writes for 220 ms instead of 215 to 460. A silent rack was worse, at 1,032 and 1,114 ms instead of 614 to 983;
in the second of those the map alone took 945 ms. Percent of each machine's cores in the valid run, in the 2.5 s before the first fault:

- Racks: 60 76 66 76 65 81 69 40 63 81 69 64 48 53 74 48 80 87 40 64 69 74 70 71 89 88 66 86 75 80. Their hosts' share of that was up to 21.
- Generators: 37 43 23 64 39 42 47 28 38 42 37 50 45 40 42 40 40 55 51 51.

Stalls grow with the size, although no process has more to do. So does the ordinary p99, and equally loaded racks use 27 to 90% of their cores; I take the growth for that of a maximum over more machines, but have not proven it.

Shorter ticks of the batcher did not help. At 160 nodes on an earlier commit, one run each:

| Send and receive tick, ms | Racks busy, % | Read p50, p99, ms | Write stall of a crash, and of a silent rack, ms |
|---|---|---|---|
| 4, 2 | 40–73 | 18, 49 | 117, 639 |
| 1, 0.5 | 73–84 | 12, 50 | 268, 713 |
| The same with `SCHED_BATCH` | 69–86 | 11, 48 | 265, 659 |

## Beyond 1,200 nodes (extrapolated)

- **Every node and client holds the whole map**, about 120 bytes for each group. At 12,000 nodes that is 24 MB, more than an idle node uses now.
- **Every epoch goes to every node.** A rack's epoch of 28 KB to 12,000 nodes is 340 MB from 3 monitors, about 90 ms on 10 Gbit/s links. Failures also
  become 10 times as frequent, so this traffic grows with the square of the cluster. It is the first limit; nodes would have to get only their own rows.
- **A client has a connection to every node** that it uses, and a listing asks all of them.
- A node's own work does not grow: it has about 40 peers and 3 observers at any size.

## Stalls of commit d93c55a

These are the stalls of the runs at three sizes, before takeovers. Their method and load are [below](#method-and-load-of-commit-d93c55a).
The last run is void for its generator's lag.

Cells below are the p99 of map to write, the write stall and the read stall, in ms.

| Fault | 160 | 480 | 1,200 | 1,200 | Targets |
|---|---|---|---|---|---|
| Node killed | 36, 80, 122 | 54, 145, 73 | 135, 221, 191 | 92, 220, 332 | 30, 80, 30 |
| It restarts | –, 55, 60 | –, 159, 75 | –, 248, 388 | –, 518, 693 | –, 50, 30 |
| It flaps again, without peering; worse event | –, 74, 84 | –, 125, 65 | –, 522, 544 | –, 233, 273 | |
| Node paused | 55, 279, 66 | 79, 361, 81 | 93, 614, 255 | 78, 468, 189 | 30, 350, 30 |
| Rack goes silent, and its nodes die | 85, 451, 92 | 248, 479, 210 | 224, 1,114, 322 | 213, 1,032, 1,044 | 60, 500, 50 |
| It restarts | –, 189, 150 | –, 274, 196 | –, 383, 330 | –, 297, 279 | –, 50, 30 |

**The peak is sustained, but every stall target is missed at it.** The longest write took 1.2 s, and the longest read 2.0 s. The targets assume a round
trip of 2 ms and machines with time to spare. Here a group's longest wait follows the most disturbed machine, and so grows with their number.

**Faults from outside.** 12 nodes on 6 machines of 4 cores, without the batcher, served 1,000 operations a second with objects up to 64 MiB. The machines
were 12% busy. One run of 170 s had no violation, failed request or false down mark. Stalls are those of the probes, sent every 50 ms.

| One machine, p99 in ms | Write stall | Read stall |
|---|---|---|
| Loses power, and its unsynced writes | 157 | 34 |
| Is cut off with the monitor and etcd leaders | 412 | 16 |
| Cannot send | 150 | 26 |
| Is frozen | 137 | 18 |
| Has a disk of 20 operations a second | 45 | 41 |
| Loses 5% of its packets for 40 s | 289 | 14 |
| Clocks of four machines step by an hour | 23 | 12 |

## Takeovers on 60 nodes

Recorded in commit 03ac186, before the [shorter retransmission timeout](packet-loss.md). 12 racks of 5 nodes with 512 groups run on virtual machines of 4 cores, about half busy, with real syncs. Their network is a user-space tunnel with a round trip of 2 ms, and their processors differ. Four more machines
offer 3,000 operations a second on 4 KiB objects, with [`--faults external`](../docs/testbed.md#several-generators) and a probe of each affected group every 25 ms. Cells list the p99 of 3 runs, in ms. No run had a violation, a failed request or a false
down mark; 32 to 67 groups in each were taken over without a fault. The target is 25 ms above the control, and bold figures miss it.

| Fault | Write stall | Read stall | Write p99 after 1 s |
|---|---|---|---|
| None, on a node's groups | 19, 19, 27 | 12, 17, 22 | 9, 11, 14 |
| Node killed | 19, 37, 25 | 13, 23, 11 | 11, 18, 16 |
| Node paused | 36, 37, 34 | 21, 21, 21 | 12, 11, 15 |
| None, on a rack's groups | 15, 31, 31 | 15, 22, 27 | 10, 14, 14 |
| Rack cut off | **53**, **59**, **91** | 26, 21, 27 | 13, 18, 13 |
| It returns | 35, 36, 22 | 19, 30, 21 | 15, 16, 12 |
| Rack with 50 ms of delay | 40, **64**, **71** | 20, 24, 22 | 14, 19, 17 |
| Rack loses 5% of its packets | **219**, **344**, **231** | 28, 31, 20 | 26, 48, 40 |

A lost packet cost a write TCP's retransmission timeout of 200 ms. [takeover-trigger.md](takeover-trigger.md) has release 0244dab on the same machines.

## Method and load of commit d93c55a

Commit d93c55a. Each rack of 40 nodes runs on a virtual machine of 8 AMD EPYC cores, with real syncs on its one ext4 disk. Three racks also have a monitor and an etcd member.
Further machines offer 900 operations a second for each node for 46 s: objects of 128 B, Zipf 0.8. With 1,200 nodes and 20,000 groups that is the peak of 180,000
writes and 900,000 reads a second.

```sh
kaskade -c kaskade.toml bench workloads/separate-machines.json --generators 20 --generator I --clients 4 --timeout-s 30 \
  --faults external --run-id N --start-at UNIX_TIME --record I.record
```

The network is a user-space tunnel with a round trip of 2 ms, and cannot carry this many packets. Every machine therefore runs
[`packet_batcher`](../docs/testbed.md#networks-that-are-limited-by-packets), sending every 4 ms and delivering every 2 ms. That adds about 8 ms to a round trip,
and spares the nodes some wake-ups. A rack goes silent by the end of its batcher. Processors differ between the machines, and their hosts took up to a
fifth of a rack's CPU time. All runs had 0 violations, 0 failed requests and 0 false down marks. The last is void for its generator's lag.

| Nodes; generator machines | 160; 3 | 480; 8 | 1,200; 20 | 1,200; 20 |
|---|---|---|---|---|
| Completed a second | 143,900 | 431,700 | 1,079,200 | 1,079,100 |
| Generator lag p99, ms | 2.7 | 3.0 | 8.0 | 10.6 |
| Read p50 and p99, ms | 15, 35 | 15, 42 | 20, 79 | 22, 86 |
| Write p50 and p99, ms | 27, 52 | 29, 66 | 37, 113 | 42, 115 |
| Rack machines busy before the first fault, % | 23–64 | 27–83 | 40–89 | 27–90 |
| Generator machines busy, % | 24–54 | 17–39 | 23–64 | 35–82 |
| CPU time of the busiest monitor, start included, s | 2.0 | 4.3 | 10.3 | 8.2 |
| From a rack's return until 3 copies again, s | 1.9 | 2.5 | 4.0 | 2.6 |

In single runs of 6 s without faults, the peak was also sustained with 1 KiB objects. With 4 KiB objects 880,000 a second completed, and 0.6% of the
requests reached a timeout of 6 s.

## A refill beside clips on limited links

Commit c502ec0, one run: 60 nodes in 12 racks on virtual machines of 4 cores, each with a link of 400 Mbit/s and real syncs. Four gateways served 600 requests a second with the sizes of `workloads/video-sizes.json`.
A node was killed and drained, and a rack was paused for 8 s during that refill. No request failed, no transfer restarted, and there was no false down mark.

| Figure | Measured |
|---|---|
| p99 of 6 KB reads; writes, before the first fault | 11 ms; 23 ms |
| Write stall of the paused rack; its control | 909 ms; 171 ms |
| Read stall; its control | 315 ms; 167 ms |
| The lost node's 151 MB have 3 copies again | 13 s |
| A second node's 156 MB, without a pause | 9.6 s |

Large puts ran at only 4 to 7 MB/s. Commit f0ebfb3 mostly fixed that ([short-queues.md](short-queues.md)), but this run was not repeated. The checker flagged 3 deletes of keys that were never created, a defect of
the load generator that has been fixed.
