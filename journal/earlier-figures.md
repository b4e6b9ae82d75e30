# Earlier figures

The manual's page on performance as it was before [the final measurements](final-measurements.md), with every commit and void run. The manual now keeps one figure for each thing, and drops those that were not repeated for release 0.3.0.

Each section names the commit that it measures, or that recorded its figures. Unless it says otherwise, the machine is a 32-core AMD EPYC virtual machine, and no run reported a violation, a failed request or
a false down mark. The host's other tenants withhold CPU time, which causes most of each range. No run is left out. [journal/](.) has the figures of replaced designs.

The history joins all commits between 0244dab and 2e7c44d into the latter, so the names of those are only labels of their code.
Figures of commit ee7e8a2 have not been repeated since. For objects over 128 KiB it has no pack files, its client sends each copy of an upload itself, and a get reuses no buffer.
Commits 522480b and 51b1bd1 precede ebdfc3e, which lets false alarms lengthen the failure timeout further.
All figures here precede the fixes after 2e7c44d. [The journal](cost-of-correctness-fixes.md) compares the throughput and stalls of later commits with 0244dab.

## Failures at 1,000 nodes

With default settings, 1,000 nodes in 25 racks of 40 with 20,000 groups in `/dev/shm` share the machine with `kaskade bench`, with 1 ms one-way
delay and 8 ms syncs. The load is 40,000 operations a second with the mix and popularity of `workloads/peak-mix.json`, on 100,000
preloaded objects (90% of 4 KiB, 10% of 16 KiB).

```sh
scripts/measure.py workloads/stall-node.json --json report.json  # Also the other workloads of the table
```

Cells list the p99 over the affected groups in each of 3 runs, in ms; bold figures miss their targets. The fault `none` is the control: it probes the groups and injects nothing.

| Workload | Commit | CPU-seconds that the host withheld from each run | Generator lag p99, ms; over 10 voids a run | False takeovers |
|---|---|---|---|---|
| `stall-node` | 51b1bd1 | 3.7, 23, 3.6 | 4.7, 0.8, 0.5 | 47, 4, 0 |
| `stall-rack` | 51b1bd1 | 10, 21, 5.5 | 0.9, 1.3, 0.7 | 34, 49, 22 |
| `stall-no-monitors` | 954eefa | 278, 190, 52 | **40**, **20**, 1.2 | 1,355, 436, 12 |
| `stall-return` | 954eefa | 387, 216, 5.2 | **29**, 3.7, 0.6 | 1,166, 132, 21 |
| The two with delay, together | 8ac4554 | 1.4, 3.2, 14 | 1 at most | |

These figures need a quiet host. It withheld 2.8 to 5.5 cores from the first two runs of `stall-no-monitors` and `stall-return`, whose controls show the effect.

| Workload | Fault | Write stall | Read stall | Targets |
|---|---|---|---|---|
| `stall-node` | None, on a node's groups | 40.8, 24.2, 23.5 | 23.8, 7.9, 4.9 | |
| | Node killed | **98.7**, 30.2, 30.4 | **92.8**, 10.7, 11.0 | 40, 15 |
| | Node paused | 38.4, 39.4, 38.2 | 11.0, 11.6, 12.5 | 40, 15 |
| | Node isolated | **86.0**, **69.4**, 39.6 | **71.6**, **58.8**, 10.8 | 40, 15 |
| | Node loses power | **47.4**, 36.7, 39.1 | **15.9**, **21.9**, 10.3 | 40, 15 |
| | It returns; the worst of 4 | **51.9**, **37.8**, 24.4 | **79.3**, **20.2**, 15.7 | 35, 20 |
| `stall-rack` | None, on a rack's groups | 24.2, 24.3, 23.6 | 12.7, 9.2, 7.0 | |
| | Rack killed | **69.1**, **85.0**, **71.2** | **40.7**, **50.2**, **69.1** | 50, 20 |
| | Rack paused | 39.9, 47.4, 36.1 | 14.3, 15.9, 12.5 | 50, 20 |
| | Rack isolated | 43.3, 40.2, 43.3 | 18.3, 13.2, 16.5 | 50, 20 |
| | Rack loses power | 38.9, 42.2, 47.9 | 13.8, 18.6, 16.9 | 50, 20 |
| | It returns; the worst of 4 | **66.6**, **90.6**, **42.5** | **56.8**, **71.7**, **23.3** | 35, 20 |
| `stall-no-monitors` | None, on a node's groups | 161, 145, 32.6 | 170, 141, 23.3 | |
| | Node paused, all monitors down | **70.8**, **62.3**, 39.5 | **37.3**, **55.7**, 14.4 | 40, 15 |
| | It resumes, after the monitors | **154**, **89.9**, 31.6 | **140**, **75.4**, **20.9** | 35, 20 |
| | None, on a rack's groups | 485, 169, 26.1 | 408, 172, 9.3 | |
| | Rack loses power, all monitors down | **354**, **55.6**, 38.7 | **303**, **46.3**, 17.0 | 50, 20 |
| `stall-return` | None, on a node's groups | 106, 28.4, 24.6 | 111, 14.7, 7.7 | |
| | Node stops gracefully | **188**, **53.3**, 29.2 | **156**, **43.4**, 12.6 | 35, 20 |
| | It restarts | **132**, **77.7**, 22.9 | **182**, **102**, **24.3** | 35, 20 |
| | Its primaries are handed back | **153**, **44.0**, 25.3 | **152**, **37.2**, 11.4 | 35, 20 |
| | None, on a rack's groups | 281, 91.6, 50.9 | 436, 99.8, 35.1 | |
| | Rack stops gracefully | **170**, **77.8**, **61.7** | **119**, **59.1**, **40.7** | 35, 20 |
| | It restarts | **204**, **87.6**, **35.6** | **206**, **88.6**, 15.9 | 35, 20 |
| | Its primaries are handed back | **192**, **59.9**, **36.4** | **285**, **46.3**, **21.9** | 35, 20 |
| `stall-node-delay` | None, on a node's groups | 22.2, 35.5, 24.5 | 5.6, 22.2, 10.2 | |
| | Node with 20 ms of delay | 38.7, 38.9, 38.5 | 11.0, 16.1, 10.9 | 60, 20 |
| | 100 ms | 37.5, 38.1, 42.5 | 12.0, 11.0, 11.9 | 60, 20 |
| | 400 ms | 37.4, 39.3, 40.6 | 10.8, 16.3, 11.7 | 60, 20 |
| | Rising to 400 ms; the worst of 8 steps | 28.1, 31.5, 32.6 | 12.3, 11.2, 13.4 | 60, 20 |
| | The delay ends; the worst of 3 | 23.7, 24.0, 24.3 | 16.5, 17.0, 16.7 | 35, 20 |
| `stall-rack-delay` | None, on a rack's groups | 22.8, 22.8, 23.0 | 8.4, 5.5, 6.0 | |
| | Rack with 20 ms of delay | 44.8, 47.6, 57.3 | 11.5, 14.0, **24.2** | 60, 20 |
| | 100 ms | 45.1, **70.7**, 52.2 | 16.6, **97.8**, 18.4 | 60, 20 |
| | 400 ms | 46.8, 50.7, **91.1** | 11.7, 13.4, **71.7** | 60, 20 |
| | Rising to 400 ms; the worst of 8 steps | 46.6, **82.4**, 41.7 | 11.7, **64.5**, **22.5** | 60, 20 |
| | The delay ends; the worst of 3 | 26.1, **39.9**, **64.8** | 10.4, **20.4**, **61.2** | 35, 20 |

From 1 s after a delay begins, the write p99 should be within 1.5 times normal. It is 22 ms for a node. For a rack it is 22 to 27 ms in 9 of 12 cases, and **30**, **40** and **51** ms in the others.

In `stall-node` and `stall-rack`, the p99 before any fault is 19 to 20 ms for writes and 4.6 to 5.1 ms for reads. The nodes spend 231 to 283 µs of CPU on each operation, heartbeats and probes included.
`stall-silent-leader` has no figure at this size. [journal/takeover.md](takeover.md) has runs without takeovers.

## The return after a site-wide power cut

In `workloads/site-restart.json`, 480 nodes with 8,000 groups lose power under 19,200 requests a second. One of 12 racks restarts every 2 s, and 5 nodes stay absent.
The eighth rack completes the quorum of witnesses. A group's time runs from that start or its last voter's, whichever is later, to its first acknowledged write.

```sh
scripts/measure.py workloads/site-restart.json
```

In three runs of the code that added witnesses, the slowest group took 1.4, 0.9 and 1.3 s, against a target of 2 s, and none needed a command. The generator lagged by 57 to 95 ms at p99, so the runs are void as measurements of stalls.

## Failures with large objects

Commit b06831a: `scripts/measure.py workloads/stall-large-objects.json`, with 60 nodes, 1 ms messages, 8 ms syncs and 400 operations a second on objects of 1 and 8 MiB. Cells list the longest request to the affected
groups in each of 3 runs, in ms. The host withheld under 1 CPU-second from each. All meet the target of 30 ms above the control.

| Paused | Write | Its control | Read | Its control |
|---|---|---|---|---|
| A node | 55, 56, 49 | 52, 53, 52 | 31, 18, 15 | 18, 15, 17 |
| A rack of 5 | 90, 59, 65 | 68, 59, 63 | 44, 26, 20 | 22, 19, 24 |

## Failures through S3

Commit 522480b and release 0244dab ran alternately, three times each: 12 nodes in 4 racks on ext4, 256 groups, one gateway and no injected delay, on 18 cores. An open loop offers 600 requests a second on 1,000 keys
of 4 KiB, 5 GETs for each PUT, and processes are paused for 5 s. Its generator is not in this repository. Cells list each run's longest request in ms, and the target for a PUT is 15. No attempt failed, and the steal time was 0.0%.

| Fault | PUT | GET | PUT, 0244dab | GET, 0244dab |
|---|---|---|---|---|
| None | 4.0, 3.8, 3.2 | 2.6, 1.5, 1.5 | 3.8, 3.5, 3.0 | 2.0, 2.4, 2.1 |
| Node paused | 10, 7.3, 11 | 3.9, 4.1, 4.0 | 95, 27, 4.1 | 4.3, 4.3, 4.1 |
| Rack paused | 14, 14, 7.4 | 4.4, 4.2, 4.0 | 110, 79, 17 | 7.2, 4.5, 4.1 |

At 100 PUTs a second, a short stall of one node may meet no request, so the lowest cells understate it.

## Failure detection

In the runs at 1,000 nodes, a killed node is in the map after 223 to 226 ms, a killed rack after 288 to 312 ms, and a silent node or rack after 1.1 to 1.3 s. Writes do not wait for that.

The next workloads, at commit c502ec0, fail a node while its groups cannot use a ballot. Run them with `scripts/measure.py`. Cells are the write stall p99 in ms of three alternating runs; with 2 voters, the longest write.

| Workload | Node | Write stall | Release 0244dab, the target |
|---|---|---|---|
| `stall-voter-change` | Killed | **53, 46, 51** | 41, 37, 39 |
| | Paused | 62, 65, 66 | 144, 141, 141 |
| `stall-catch-up` | Killed | 39, 43, 40 | 79, 79, 80 |
| | Paused | 50, 50, 46 | 181, 188, 185 |
| `stall-two-voters` | Killed | 116, 109, 130 | 753, 740, 767 |
| | Paused (later runs, two on a shared machine) | 277, 274, 294 | 1,263, 1,284, 1,257 |

A node that answers clients but hears no other node (`ignore-peers` in `partial-faults`, on a shared machine) stalls writes for **59 and 61 ms** in two runs.

On 1,000 nodes and a quiet machine, at about commit 6d1bc69, one run of each workload:

| Workload | Fault | Write stall p99 | Control |
|---|---|---|---|
| `stall-rolling-restart` | Three racks stop gracefully | **64, 59, 65** | 36 |
| | They return | 42, 38, 43 | |
| `stall-evicted-rack` | A rack returns after its eviction | **145** | 43 |

[The journal](remaining-stalls.md) has the floors of these faults.

## 2,400 nodes on one machine

`scripts/measure_scale.py`, one run, with 80,000 groups, 8 ms syncs and 1 ms messages. The host withheld 18 CPU-seconds.

| Figure | Measured |
|---|---|
| Until clean: a restart of all processes; a rack's restart | 15.3 s; 8.4 s |
| A killed rack is marked down | 1.1 s |
| An idle node | 6.1 MiB of anonymous memory, 0.3% of a core |
| The idle leading monitor | 29% of a core |
| `kaskade get`; `put`; `status` | 44–57 ms; 64–154 ms; 0.7–1.3 s |
| `kaskade ls`, without and with index servers | 1.0–1.4 s; 160 ms |

Commit 8b8b1130, 3 runs of `kaskade bench workloads/target-size.json` on 32 cores: a first start is clean after 20.4, 14.4 and 13.1 s, against a target of 30 s. The run above took 29.8 s.
No run had a violation or a failed request. Cells are p99 stalls in ms. The target is twice the control, and bold figures miss it. [The journal](map-relays.md) compares an earlier commit.

| Fault of a rack | Write stall | Read stall |
|---|---|---|
| None (the control) | 25, 22, 22 | 15, 11, 6 |
| Kill | **104, 102, 96** | **83, 65, 65** |
| Restart | **346, 78, 83** | **247, 53, 49** |
| Pause | **226, 514, 206** | **205, 375, 116** |
| Resume | **89, 67, 80** | **68, 39, 59** |

## Separate machines

Commit ebdfc3e. 1,200 nodes with 20,000 groups run in 30 racks, each a virtual machine of 8 cores with real syncs, beside 3 machines for the monitors. Their network is a user-space tunnel with a round trip of 2 to 3 ms,
and their processors differ. 16 more machines offer 10,000 operations a second on 4 KiB objects for 74 s, with [`--faults external`](../docs/testbed.md#several-generators) and a probe of each affected group every 40 ms.
Cells list the p99 of 3 consecutive runs on one cluster, in ms. The target is 25 ms above the control of the same run, and bold figures miss it.

| Fault | Write stall | Read stall |
|---|---|---|
| None, on a node's groups | 34, 44, 37 | 28, 39, 35 |
| Node killed | 56, **149**, 56 | 37, **216**, 57 |
| Node paused | **61**, 67, 46 | **57**, 54, 42 |
| None, on a rack's groups | 36, 100, 89 | 26, 88, 89 |
| Rack paused | **138**, 79, 107 | **107**, 70, 87 |
| Rack cut off | **80**, 72, **138** | **93**, 79, **162** |
| Rack killed | **108**, **180**, 75 | **99**, **163**, 86 |
| Rack with 50 ms of delay | **96**, 79, 91 | **89**, 74, 91 |
| Rack loses 5% of its packets | **138**, 95, 101 | **112**, 75, **117** |
| A rack returns; the worst of 3 | **136**, 111, **216** | **123**, 113, **220** |

The machines were noisy: outside the faults, the write p99 was 185, 144 and 14 ms. The runs had 5,886, 4,493 and 3,741 false takeovers, and a generator lag p99 of 7.2, 4.4 and 4.4 ms.
With packet loss the longest request took 180, 108 and 132 ms; its target is 300.

**Noisy hosts.** 240 nodes on 12 virtual machines served 1,350 requests a second each, with a round trip of 12 ms, and racks that paused for 25 to 300 ms. In one run, 60 to 72% of the 8,000 groups had a
[false takeover](../docs/failure-detection.md#noisy-hosts) each minute, against a target of 1%. The write stall p99 was **106 ms** for a paused node (control 46) and **156 ms** for a rack without power (controls 70 to 87).
That program had today's rules for primaries, and a slightly shorter timeout for probes ([journal](noisy-hosts.md)).

**Peak rate.** Commit d93c55a, which has no takeovers: 1,200 nodes on 30 such machines completed 1,079,000 operations a second on objects of 128 B (5 reads for each write, `workloads/separate-machines.json`) through rack
failures, and missed every stall target. The tunnel cannot carry that many packets without [`packet_batcher`](../docs/testbed.md#networks-that-are-limited-by-packets), which adds about 8 ms to a round trip.
With 4 KiB objects, 880,000 a second completed, and 0.6% of the requests reached a timeout of 6 s. [journal/scale.md](scale.md#method-and-load-of-commit-d93c55a) has the method, and estimates the limits beyond 1,200 nodes.

## Overload

Commit 7a9cd95, with 1 ms one-way delay and 8 ms syncs. Nodes on 2 cores run at 40% of their closed-loop rate, with 10 s at 200% (`workloads/overload.json` has this shape; 2 runs with 6 nodes and 3 clients on a busy machine).
They complete 88 and 99% of that rate meanwhile. The backlog drains beside new requests, and its longest wait is 27 s. Latency is normal again after 1 s, or, in the run that also lost a node, once the backlog has gone.
[journal/admission.md](admission.md) has more runs.

Commit d9b3e0e, one run on a busy machine: after nodes were down for up to 15 s (`workloads/outage-backlog.json`, 8,000 requests a second), the longest wait was 17.6 s.

A client that has a quarter of a core and is offered 2.2 to 2.6 times what it can serve completes 65 to 70% of its closed-loop rate, and refuses the rest at once (three runs on a busy machine; [method](load-shedding.md)).

On links that the overload saturates (`workloads/saturated-link.json`; recorded in commit 2e7c44d), a run has 21 to 25 false takeovers. They cost 4 to 5% of the throughput: 8,020 to 8,110 requests a second, against 8,420 to 8,450
without takeovers (two runs each on a shared machine; [journal](takeover-trigger.md#overload-again)).

## Catch-up after a long outage

Commit ee7e8a2, with 1 ms one-way delay and 8 ms syncs. One of 6 nodes is without power for 10 minutes at 20,000 operations a second, and misses 3 million writes to 1.87 million keys
of 512 B; one run.

| After its return | Measured | Target |
|---|---|---|
| Metadata is current | 6.8 s | 10 s |
| 3 copies again | 25 s | 60 s |
| Recovery traffic, for 864 MB of missed payloads | 1,037 MB | 1,224 MB |
| Write p99 and read p99 until then | 22 ms, 5.5 ms | 1.5 times the 23 ms and 6.1 ms from before the fault |

## Membership changes

Commit ee7e8a2. `python3 tests/measure_operations.py` runs 30 nodes in 5 racks with 500 groups, 270 MB of 4 KiB objects, 2,000 operations a second,
1 ms network delay and 8 ms syncs. Latencies are the p99 from the command until all groups are clean. Cells are the range of 3 runs,
each on 10 cores. The targets are 50 ms, 30 ms and 1.2.

| Change | Write, ms | Read, ms | Bytes moved, over the minimum | Time to clean, s |
|---|---|---|---|---|
| None | 20 | 3–5 | | |
| Drain a rack | 24–28 | 10–11 | 1.02 | 2.8–3.0 |
| Add a rack | 21–23 | 6–7 | 1.02 | 2.1–2.9 |
| Replace a rack | 21 | 6–7 | 1.02 | 2.1–2.9 |
| Drain a node | 20–21 | 5 | 1.02–1.03 | 1.5 |
| Stop and remove a drained rack | 20–21 | 3–5 | Nothing moves | |

The minimum is a mean group's payloads for each copy that a node gains. On an 8-core VM, adding or replacing a rack [can miss the targets](membership-changes.md).

## Growth

Both measurements have disks of 1:2:4, and split to 33 groups for each node. The targets are 1.1 times the minimum of moved bytes, fills within 5% of the mean, and a p99 within 1.25 times the normal one.

`build/release/bin/map_test --gtest_filter='*From12To2400*'` simulates the balancer in 10 steps from 12 to 2,400 nodes, with 500 moves in an epoch. Each step moves 0.99 to 1.05 times the minimum,
and ends with all fills within 2.0%; at 2,400 nodes a mean node has 56 peers. Planning one epoch takes at most 22 ms of CPU time, without the monitor's pass that collects its input.

`kaskade bench workloads/growth.json` runs real processes at 8,000 operations a second, with 1 ms messages and 8 ms syncs; a node is killed and a rack loses power at 108 nodes. The cells are one run of commit 8b8b1130 on 32 cores,
which is void: the generator's lag p99 was 10.4 ms, against a limit of 10. It had no violation and no failed request, and ended with 19,800 groups, whose assigned placement has fills within 2.0%.

| Nodes | Bytes moved, over the minimum | Time of the moves, s | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| 12, no moves | | | 3.1 | 21 |
| 12 to 36 | 0.99 | 15 | 5.5 | 22 |
| 36 to 108 | 0.99 | 45 | 7.0 | 23 |
| 108 to 300 | 0.97 | 111 | 32 | 47 |
| 300 to 600 | 1.03 | Not clean 210 s after the addition, when the run ended | 50 | 60 |

The target for the p99 is missed for reads in every step, and for writes from 300 nodes on. Fills count live payloads. With garbage, the used bytes of the worst disk were 2.4 times the mean.

## Splits

Commits 747afa0 and 35fdf6c. `kaskade bench workloads/stall-split.json` runs 12 nodes with 128 groups, 100,000 objects and 5,000 operations a second, with 1 ms network delay and 8 ms syncs;
the rows up to 10 add `"count"`. The machine was shared and heavily loaded. Each cell is the range of the longest write in the split groups, over 6 splits in 2 runs. The target is 50 ms.

| Groups of one node that split in one epoch | Write stall, ms |
|---|---|
| None (the control, 4 runs) | 25–36 |
| 1 | 23–27 |
| 4 | 25–37 |
| 10, the most that `auto_split` does | 29–35 |
| 32 to 52 | **56–69**; 64–113 in a void run |

In the last row the node that forks them all also loses its primaries to takeovers. So split many groups by command in batches of about 10 for each node.

## Throughput and latency

Commit 522480b and release 0244dab ran alternately, three times each. A cluster of 12 nodes, 4 racks and 256 groups in `/dev/shm` shares the machine with the load generator, a closed loop on 4 KiB objects.
Checksums are on, and every answer is verified. Node CPU is the sum over all nodes; client CPU includes the generator's own work.

```sh
scripts/measure.py workloads/peak-mix.json load.duration_s=4  # Also peak-writes, peak-reads
```

Cells list the runs. The target is a median within 5% of the release's, and bold figures miss it. The host withheld 100, 24 and 19 CPU-seconds from the runs, and 146, 39 and 1.8 from the release's, so the changes are rough.

| Load | Figure | Measured | 0244dab | Change of the median |
|---|---|---|---|---|
| 5 reads to 1 write, Zipf keys | Thousand ops/s | 577, 709, 724 | 422, 759, 846 | **−7%** |
| | Node CPU, µs | 21.4, 19.1, 19.2 | 32.7, 18.0, 17.2 | **+7%** |
| | Client CPU, µs | 11.9, 11.0, 10.9 | 13.5, 10.1, 9.2 | **+9%** |
| Writes | Thousand ops/s | 212, 287, 293 | 194, 276, 337 | +4% |
| | Node CPU, µs | 74.3, 57.2, 54.7 | 94.5, 66.8, 54.5 | −14% |
| | Client CPU, µs | 19.1, 16.9, 16.6 | 18.2, 15.9, 14.4 | **+6%** |
| Reads | Thousand ops/s | 1,259, 1,592, 1,534 | 1,199, 1,589, 1,833 | −3% |
| | Node CPU, µs | 7.6, 6.5, 6.8 | 7.2, 6.2, 5.8 | **+10%** |
| | Client CPU, µs | 7.6, 6.2, 6.3 | 7.4, 6.0, 5.3 | +5% |

The absolute targets for node CPU are 15, 48 and 8.5 µs, and only reads meet theirs. [journal/cpu-per-operation.md](cpu-per-operation.md#commit-ee7e8a2) has uniform keys and an open loop, which saturates
this machine at about 1 million a second. The rest of this section is of commit ee7e8a2.

Uniform reads of 300,000 objects from the ext4 disk, with the segments evicted from the page cache every 0.1 s and 256 requests in flight, reach
37,000–43,000 a second in 6 runs, at a p50 of 6–7 ms and 161–232 µs of node CPU.

An object that takes all reads is served by its three voters in shares of 33.0%, 33.2% and 33.8%, by the metric
`kaskade_node_payload_reads_total` (one run). With a Zipf exponent of 1.2, where it takes a fifth, the three busiest nodes served 18%, 13%
and 11% of all payloads, and the other nodes 3% to 9% each.

## Listings

Pages have 1,000 keys, beside 10,000 other requests a second, with 1 ms messages, 8 ms syncs and the default [index servers](../docs/index-servers.md). Each row is one run, and times are in ms.
Commit 4116216 still polled at the highest rate while idle, so its rows without listings include that cost.

```sh
scripts/measure.py workloads/listings-rack.json           # Also listings-large-cluster; --interface s3
scripts/measure.py workloads/listings-rack.json --listings 0 cluster.index_servers=0
scripts/measure.py workloads/listings-rack.json --listings 2000 'faults=[]' load.duration_s=5
```

| Nodes | Pages a second | Commit | Page p50; p99 | Read; write p99 | Write; read stall at a rack's failure | False takeovers |
|---|---|---|---|---|---|---|
| 300 | 0, no index servers | 04668ed | | 4.3; 21 | 36; 9 | 1 |
| 300 | 300 | 04668ed | 24; 45 | 4.6; 21 | 36; **14** | 0 |
| 300, S3 | 0 | 4116216 | | 10; 38 | 48; 17 | 0 |
| 300, S3 | 300 | 4116216 | 32; 54 | 12; 41 | 50; 19 | 0 |
| 1,500 | 0 | 4116216 | | 17; 38 | 121; 76 | 166 |
| 1,500 | 50 | 4116216 | 84; **438** | 9; 25 | 94; 82 | 52 |
| 1,500, void | 0, no index servers | 04668ed | | 29; 54 | 114; 91 | 130 |
| 1,500 | 50 | 04668ed | 103; **1,303** | 31; 54 | **330; 1,245** | 126 |
| 1,500, void | 50 | ff2fc6f | 86; **272** | 34; 64 | 130; 68 | 138 |
| 1,500 | 20, no index servers | 4116216 | 5,341; 13,435 | 18; 36 | 130; 72 | 138 |

Bold figures miss the targets: a page p99 of 150 ms, and 1.25 times the figure without listings. The host withheld 96 CPU-seconds from the two runs of 04668ed on 1,500 nodes. A run through S3 at that size did not end within its limit of 75 s.

| 300 nodes without a fault, 04668ed | No index servers | 0 pages a second | 200 | 2,000 |
|---|---|---|---|---|
| Cores of the nodes | 2.7 | 2.7 | 3.4 | 3.7 |
| Cores of the index servers | | 0.1 | 0.9 | 1.9 |
| Page p99 | | | 27 | 28 |
| Read; write p99 | 3.0; 18 | 3.0; 18 | 3.2; 18 | 4.0; 18 |

Where all processes share saturated cores, two index servers lower `peak-writes` on 12 nodes from 311,000 to 270,000 puts a second, and raise the nodes' CPU for a put from 53 to 58 µs.

`tests/measure_listings.py` pages with one client, without injected delay. These runs shared the machine with other work, at a load average of 80 to 200, so they are rough.

| Case | Result |
|---|---|
| 500,000 keys on 12 nodes | 443,000 to 544,000 keys a second |
| 200,000 keys on 12 nodes, without index servers | 66,000 to 69,000 |
| 3 million keys on 6 nodes, with `--memory-mb 16` | 177,000 |
| 18 million keys on 6 nodes | 359,000 to 370,000; a wiped server copies them in 148 s, while the other's pages have a p99 of 10 ms |
| 100,000 keys through S3 | 90,000 to 192,000; SeaweedFS 37,000, and MinIO 11,000 to 12,000 |
| A wiped server copies those 3 million keys | 39 s; the other's pages have a p99 of 22 ms meanwhile |
| Random pages from its 92 MiB of compressed files, which are evicted from the page cache every 20 ms | p50 3 ms, p99 23 ms |

## Beside Ceph

Kaskade at commit ee7e8a2 and Ceph 16.2.15 ran alternately, three times each, on the same ext4 disk. Each shared 18 cores
with its load generator. Both had 3 monitors, 12 nodes in 4 racks, 256 groups and 3 copies, without injected delay.
Kaskade had its defaults. Ceph's BlueStore OSDs, on zero-filled files, were tuned: 1 s heartbeat grace, 5 ms Paxos interval, fewer
threads, tcmalloc, and no cephx, scrubbing or debug logs. Its generator used librados, and is not in this repository.

Cells are the median and the range. The first ratio compares **Kaskade's worst run with Ceph's median**, and the second the medians.
Kaskade's third run, in which the host withheld up to 2 cores, has most of its worst figures.

Each load runs for 5 s without faults. The closed loops have uniform keys and 512 requests in flight; for 4 MiB
objects, 16 requests on 128 keys. Writes are overwrites. CPU is that of all nodes or OSDs for each operation. Kaskade's generator had 3 clients
for the mix and the 4 KiB writes, 6 for the reads, and 8 for the large objects.

| Load | Figure | Kaskade | Ceph | Ratios | Target |
|---|---|---|---|---|---|
| 4 KiB, 5 reads for each write | Operations/s | 270,000 (188,000–345,000) | 48,300 (44,800–50,000) | 3.9; 5.6 | 10 |
| | CPU, µs | 35 (27–44) | 286 (275–295) | 6.5; 8.1 | |
| 4 KiB writes | Operations/s | 71,100 (51,800–85,200) | 17,500 (16,700–18,900) | 3.0; 4.1 | |
| | CPU, µs | 120 (97–151) | 836 (795–868) | 5.5; 7.0 | |
| 4 KiB reads | Operations/s | 873,000 (323,000–938,000) | 101,000 (96,700–110,000) | 3.2; 8.7 | |
| | CPU, µs | 7.6 (7.0–14) | 95 (86–95) | 6.9; 13 | |
| 300 operations a second | Read p50, ms | 0.46 (0.38–0.50) | 1.10 (1.06–1.10) | 2.2; 2.4 | 3 |
| | Read p99, ms | 0.78 (0.78–1.13) | 2.3 (2.1–2.5) | 2.0; 2.9 | 3 |
| | Write p50, ms | 1.8 (1.48–2.0) | 4.2 (4.1–4.3) | 2.1; 2.4 | 3 |
| | Write p99, ms | 3.0 (2.8–3.3) | 5.7 (5.1–11) | 1.7; 1.9 | 3 |
| 4 MiB writes | MB/s | 607 (537–615) | 388 (354–466) | 1.4; 1.6 | |
| | CPU, ms | 11 (10–18) | 29 (26–32) | 1.6; 2.6 | 2 |
| 4 MiB reads | MB/s | 11,100 (9,519–12,400) | 3,421 (3,416–3,672) | 2.8; 3.2 | |
| | CPU, ms | 1.6 (1.38–1.8) | 3.9 (3.8–4.3) | 2.2; 2.4 | 2 |

Open loops draw Kaskade's keys with Zipf 0.99, and Ceph's half with Zipf 0.99 and half uniformly. Each load gets a new Kaskade cluster, and Ceph keeps one.
The data fits in the caches of both systems, and a p99 at 300 operations a second rests on only about 250 writes.

In this setup (`workloads/ceph-comparison.json`, 3,000 operations a second), Ceph's longest write took 134 ms when a node was killed, 188 ms when a rack was, and 1,339 ms when a node was paused.
[The journal](stalls-before-takeovers.md#beside-ceph) has the method of those runs.

`busy_poll_ms = 200` keeps 15 cores busy, and lowers the p50 and p99 of reads at low load to 0.19 and 0.36 ms ([journal](busy-polling.md)).

## Large objects and refill

```sh
taskset -c 0-17 scripts/measure.py workloads/large-reads.json --clients 8 --directory DIR load.duration_s=3  # Also large-writes
scripts/measure.py workloads/bulk.json --clients 4 load.duration_s=2 load.concurrency=8  # Override load.sizes and load.mix
scripts/measure.py workloads/refill.json
scripts/measure_limits.py DIR  # The loopback and disk limits
```

Commit ee7e8a2; 12 nodes; the range of 3 runs. [Beside Ceph](#beside-ceph) has 4 MiB objects on ext4.

| Request | Storage | MB/s | MB/s for each node core |
|---|---|---|---|
| Get 1 MiB | `/dev/shm` | 6,750–8,600 | 1,780–2,220 |
| Get 64 MiB, streamed | `/dev/shm` | 7,210–8,690 | 2,130–2,510 |
| Put 1 MiB | `/dev/shm` | 1,100–2,410 | 152–226 |
| Put 64 MiB, streamed | `/dev/shm` | 1,910–3,150 | 209–301 |

One thread receives 2,520–3,570 MB/s over loopback. A put makes three copies, so those on ext4 are bound by the disk, to which 8 direct
writers got 870–1,100 MB/s. Those in `/dev/shm` must allocate a new page for each 4 KiB.

A wiped node of a 6-node cluster without clients refills as follows, from its restart until the cluster is clean; 3 runs of 1 GB. The target is 80%.

| Objects | Storage | MB/s | Share of the loopback or disk limit |
|---|---|---|---|
| 4 KiB | `/dev/shm` | 820–940 | 25–37% |
| 4 KiB | ext4 | 670–760 | 61–78% |
| 1 MiB | `/dev/shm` | 920–1,360 | 30–38% |
| 1 MiB | ext4, which its sources read too | 500–590 | 47–57% |

`scripts/measure_refill.py` measures a refill beside small requests for each object size. `--mbit-per-s` limits the links, `--target rack:1` wipes a rack, and `--lost` has other nodes
take the groups of a dead one. On separate machines, `workloads/store-clips.json` and `lost-node.json` do the last.

## Slow links

One run each unless noted, on a machine that other work kept busy, so the tails include waits for a core. The client's link carries 400 Mbit/s.

| Load | Measured | Control | Commit and method |
|---|---|---|---|
| A lone put of 64 MiB to 3 nodes; 2 runs | 1.34 s, and 1.00 times its size on the link | With `forward_uploads = false`, 4.0 s and 3 times | [a6ea3c7](upload-forwarding.md) |
| Objects of 8 KiB beside clips that fill 80% of the link: read p99; write p99. Idle machine, 3 runs. | 9 to 12 ms; 24 to 27 ms | Alone, 3.2 ms; 21 ms | [27cd7b4](short-queues.md#results) |
| The same with 4 clients on the link | 19 to 28 ms; 36 to 47 ms | The same | The same |
| The same on each node's link instead | 9 ms; 29 to 30 ms | The same | The same |
| With one client, while 2 or 3 clusters compete for the cores; 4 runs | 89 to 114 ms; 77 to 103 ms | Alone, 9 to 13 ms; 24 to 30 ms | The same |

## S3 gateway

Commit 747afa0d ran alternately with MinIO 2025-01-20 and SeaweedFS 4.18 from conda-forge, three times each. Each has 12 storage processes in 4 zones on one ext4 disk, and one endpoint. SeaweedFS does not sync, and MinIO
stores 2 times the bytes where the others store 3. Garage 2.2.0 ran once, and was never the best. Servers and generator share 18 AMD EPYC cores without AVX-512, on loopback with BBR; the host withheld at most 2.2 CPU-seconds from a run.
A closed loop of 2.5 s signs each payload, writes new keys and verifies every byte, with 128, 64 and 16 connections for 4 KiB, 256 KiB and more. Ranges are unaligned.

```sh
git apply journal/patches/s3-comparison.patch && cd compare
g++ -O3 -march=native -std=c++20 -pthread s3_load.cc -lssl -lcrypto -o s3_load
taskset -c 0-17 python3 run.py results.jsonl --data-directory DATA --binary-directory ../build/release/bin --binary-directory PEERS/bin
```

Cells are requests a second, as the median and the range. The ratio is to the better peer, and bold ones miss their target. "Disk" is the rate of plain writers that append and sync three copies, in a run of their own.

| Request | Kaskade | MinIO | SeaweedFS | Disk | Ratio | Target |
|---|---|---|---|---|---|---|
| PUT 4 KiB | 30,281 (30,279–31,520) | 1,260 | 5,585 | | **5.4** | 8 |
| GET 4 KiB | 87,254 (85,611–88,856) | 6,014 | 20,706 | | **4.2** | 8 |
| PUT 256 KiB | 2,224 (1,912–2,368) | 906 | 2,062 | 2,550 (2,525–3,198) | **1.1** | 2, or 85% of the disk: 74, 88 and 75% in the three runs |
| GET 256 KiB | 35,342 (34,963–40,933) | 3,845 | 9,907 | | **3.6** | 4 |
| PUT 8 MiB | 50 (48–59) | 93 | 82 | 57 (48–60) | 0.5 | 2, or 85% of the disk: 100, 83 and 104% |
| The same on a new cluster | 83 (77–113) | 81 | | 109 (107–162) | **1.0** | The same: 70, 72 and 76% |
| GET 8 MiB | 1,394 (1,380–1,529) | 565 | 646 | | 2.2 | 2 |
| One PUT of 64 MiB, MB/s | **147** (143–148) | 292 | 198 | 179 (169–988), right after it | 0.5 | 500 MB/s |
| The same on a new cluster | 569 (511–573) | 284 | | 887 (811–1,410) | 2.0 | 500 MB/s |
| One GET of 64 MiB, MB/s | 1,403 (944–1,461) | 969 | 886 | | 1.4 | |

This disk falls from about 3 GB/s to 0.5 after 7 to 9 GB of writes. Kaskade's earlier rows write that much and MinIO's do not, so only the rows on a new cluster compare large PUTs under equal conditions.
MD5 limits one PUT to 665 MB/s.

| Medians | Kaskade | With `--cache-mib 0` | MinIO | SeaweedFS |
|---|---|---|---|---|
| GET 4 KiB; 256 KiB; 8 MiB | See above | 88,806; 28,507; 874 | See above | See above |
| The same from the disk, each key once | 71,355; 7,599; 312 | | 4,925; 3,127; 364 | 20,434; 5,677; 278 |
| Range of 1 MiB | 10,184 | 6,068 | 1,781 | 3,827 |
| TLS, GET 4 KiB; 256 KiB; 8 MiB | 64,090; 20,523; 786 | 68,635; 16,642; 595 | 6,445; 2,929; 391 | 18,787; 7,297; 463 |
| TLS, range of 1 MiB | 5,254 | 4,291 | 1,294 | 3,014 |
| TLS, unsigned PUT 4 KiB; 256 KiB; 8 MiB | 26,722; 1,859; 67 | | 1,125; 801; 90 | 5,229; 1,891; 78 |

With TLS, MinIO also encrypts between its nodes. [journal/s3-peak.md](s3-peak.md) has the bounds of these rates.

### Single writes

`cd tests && python3 -m s3.measure_writes 60`: one connection to 12 nodes with 256 groups, 1 ms messages and 8 ms syncs. Cells are the range of the medians of three alternating runs, in ms, on 32 cores at a load average of over 100.

| Request | Now | 0.2.0 |
|---|---|---|
| Native put of 4 KiB; of 128 KiB | 13.6–13.7; 14.0–14.1 | 13.7–13.8; 14.1 |
| PutObject of 4 KiB; of 128 KiB | 14.2–14.3; 15.0 | 19.0–19.4; 19.8–20.0 |
| With `If-Match` or `If-None-Match` | 14.0–14.2 | 26.5–27.2 |
| DeleteObject | 13.8–14.0 | 18.8–19.0 |
| DeleteObjects of 1,000 keys | 42–50 | 631–797 |
| CreateBucket; DeleteBucket | 109–112; 150–169 | 104–117; 119–127 |

### Beside radosgw

Commit ee7e8a2. One gateway with `--threads 4` (the default is one for each core, up to 16) on a cluster of 12 nodes, 4 racks and 256 groups on ext4, against radosgw 16.2.15 on 12
BlueStore OSDs with 3 copies (tcmalloc, no debug logs, no cephx). Each system shares 18 cores
with the same load generator. It signs every request and payload with Signature V4 over HTTP, writes new keys,
reads 5,000 keys with Zipf popularity, and verifies every byte. Cells are the median and the range of 3 alternating runs.

```sh
cmake --build build/release --target kaskade s3_load_benchmark
taskset -c 0-17 kaskade cluster start DIR --nodes 12 --racks 4 --groups 256 --s3
cd tests && taskset -c 0-17 python3 -m s3.benchmark DIR/s3.env "$(cat DIR/gateway/pid)" 384
```

| 4 KB request | Connections | Kaskade, requests/s | radosgw, requests/s | Ratio | Kaskade gateway CPU, µs | radosgw CPU, µs |
|---|---|---|---|---|---|---|
| PUT | 384 | 38,700 (26,500–44,000) | 1,808 (1,749–1,858) | 21 | 88 (77–110) | 1,884 |
| GET | 384 | 64,500 (43,600–77,600) | 5,291 (4,925–5,360) | 12 | 62 (51–82) | 1,707 |
| PUT | 96 | 21,200 (13,100–24,100) | 1,692 (1,083–1,878) | 13 | 119 (108–173) | 2,886 |
| GET | 96 | 66,000 (46,900–66,600) | 4,736 (4,205–6,305) | 14 | 60 (60–80) | 1,810 |

With fewer connections, fewer messages to a node share a system call, so a request costs more.

### Multipart uploads

Commit 52ae1ec and release 0.2.0 ran alternately: `cd tests && python3 -m s3.measure_multipart rack:0`, with 9 nodes, 1 ms messages, 8 ms syncs and 8 clients. Other jobs kept the load average of the 32 cores above 100,
so a small put took about 17 ms, not 13. Cells are the medians of three runs, in ms.

| Request | Now | 0.2.0 | Target | Slowest after a rack's isolation | The same, 0.2.0 |
|---|---|---|---|---|---|
| CreateMultipartUpload | 17, 17, 17 | 37, 36, 37 | | 59, 56, 64 | 56, 69, 65 |
| UploadPart of 256 KiB | **57, 57, 55** | 73, 70, 71 | 42 | **170, 210, 215** | 124, 182, 96 |
| Completion of 1 part | 29, 29, 28 | 117, 115, 115 | 35 | 57, 56, 54 | 152, 157, 153 |

No request failed. Five completions of 1,000 parts took 31 to 38 ms, with a gateway built without the minimum size of parts. Parts miss both their target and that of 30 ms for a silent rack.

## Client

Commit ee7e8a2. A cluster of 12 nodes, 4 racks and 256 groups in `/dev/shm`, without injected delay, shares the
machine with the client. Every byte read is verified. Cells are the range of 3 runs.

```sh
cmake --build build/release --target kaskade client_benchmark
kaskade cluster start DIR --nodes 12 --racks 4 --groups 256
client_benchmark DIR/kaskade.toml sizes 4096 1048576 67108864
client_benchmark DIR/kaskade.toml load 8 256 READ_PERCENT 1 pair
```

One request at a time, medians in ms.

| Size | C++ put | C put | C++ get | C get |
|---|---|---|---|---|
| 4 KiB | 0.52–1.05 | 0.56–1.02 | 0.19–0.51 | 0.22–0.37 |
| 1 MiB | 3.1–6.3 | 3.0–5.7 | 0.73–1.5 | 0.65–1.2 |
| 64 MiB | 64–114 | 62–111 | 40–61 | 30–53 |

The command line, with the start of its process; medians by `hyperfine`, in ms. `/bin/true` takes 1.3, and `cp` of 64 MiB 68 to 82.

| Groups | `put` of 4 KiB | `get` of 4 KiB | `put` of 64 MiB | `get` of 64 MiB into a file | The same into `/dev/null` |
|---|---|---|---|---|---|
| 256 | 9–12 | 9–11 | 82–125 | 71–107 | 38–57 |
| 20,000 | 21–25 | 22–26 | 108–124 | 78–113 | 46–57 |

Eight clients with 256 requests in flight each, on 20,000 keys of 4 KiB with Zipf popularity, for one second. Writes
overwrite the same hot keys. The CPU time includes the benchmark's own work.

| Reads | Operations/s | Client CPU for each, µs |
|---|---|---|
| 100% | 808,000–1,870,000 | 4.1–7.8 |
| 95% | 567,000–1,540,000 | 4.9–9.8 |
| 83% | 612,000–979,000 | 6.5–8.7 |

## Store

Commit ee7e8a2, on tmpfs. Ranges span 3 runs; other figures are single runs.

```sh
kaskade bench workloads/many-objects.json --directory DIR    # Needs 23 GB in DIR
kaskade bench workloads/full-store.json --directory DIR
```

| 3 nodes that each hold all objects, 32 B each, peak mix | 250,000 objects | 25 million |
|---|---|---|
| Node CPU for each operation, uniform keys, µs | 7.0, 9.7 | 14.5 |
| Mean memory of a node, MB | Under 200 | 467 |
| From a restart after SIGKILL under load until the node is up; until it is clean, s | | 0.40; 5.5 |
| Longest write at saturation, the crash included, ms | | 66 |

These runs had 12 cores. The two smaller ones lasted 8 s and had no crash. The next table is of commit 4acca42, on an 8-core machine.

| 3 nodes of 4 GB; 10,000 overwrites, deletes, creates and reads of 4 KB a second, uniform keys | 5,000 objects, 40 s | 80% full, 10 minutes |
|---|---|---|
| Write p99; read p99, ms | 5.1; 3.6 | 3.9; 3.1 |
| Space used, share of the capacity | | 98.5 to 99.5% |
| Bytes that a node writes for each payload byte (`wchar` in `/proc/PID/io`): whole run; last minute | | 2.98; 3.2 |

The next two tables are of commit f6950be, on nodes that share one ext4 disk, which takes 1.4 to 1.7 GB/s of direct writes, on 32 cores. Each cell lists 3 runs.

| 3 nodes; that mix on 366,000 objects in a closed loop of 256, 15 s | 23% full (7 GB) | 80% full (2 GB) |
|---|---|---|
| Thousand operations a second, last 10 s | 63, 61, 73 | 41, 41, 44 |
| Write p99; longest write, ms | 12, 16, 10; 80, 194, 121 | 18, 20, 19; 322, 361, 133 |

| 3 nodes; 200 puts of 130 KiB a second | p99 before the deletes, ms | p99 in the 12 s from their start, ms | Longest, ms |
|---|---|---|---|
| 20,000 deletes of 130 KiB in 0.24 s | 3.8, 4.5, 6.7 | 9.2, 9.2, 9.0 | 16, 16, 14 |
| 400,000 deletes of 4 KiB in 4.4 s | 5.7, 5.4, 4.2 | 14, 15, 13 | 22, 24, 22 |

A node keeps about 55 bytes in memory for each object of 128 KiB to 1 MiB ([journal](packed-blobs.md)).

The rest of this section measures one store of commit ee7e8a2 alone. CPU is the whole process's, background work and key generation included.

```sh
cmake --build build/release --target store_benchmark
store_benchmark objects /dev/shm/b --operations 300000 --skewed
store_benchmark objects /dev/shm/b --objects 25000000 --object-bytes 100 --batch 256 --operations 3000000
store_benchmark full /dev/shm/b --objects 200000 --operations 270000 --groups 4 --rate 14000 [--skewed]
store_benchmark cold /var/tmp/b --objects 3000000 --object-bytes 100 --batch 1024 --operations 1000
store_benchmark catch-up /dev/shm/b --objects 2000000 --object-bytes 512
store_benchmark blobs /dev/shm/b --objects 48 --object-bytes 67108864
```

| CPU µs | 250,000 of 4 KB, Zipf keys | 250,000 of 100 B, uniform keys | 25 million of 100 B, uniform keys |
|---|---|---|---|
| Create | 8.4–10.1 | 2.3–3.3 | 7.2 |
| Overwrite | 9.2–11.5 | 3.4–5.4 | 10.8 |
| Lookup and read | 2.1–3.3 | 2.3–2.8 | 10.3 |

| 80% full, overwrites of 4 KB only | Uniform keys | Zipf keys |
|---|---|---|
| Write amplification | 2.79 | 2.24 |

| Nothing in the page cache, ext4 | A second | Call on the event loop: p99; longest, ms |
|---|---|---|
| Listings of 100 keys | 2,320 | 0.51; 1.2 |
| Reads | 10,200 | |

| Bulk work | Rate |
|---|---|
| Install records | 0.79–0.85 million/s |
| Scan by index | 1.1–1.5 million/s |
| Scan the missing set and repair 512 B payloads | 0.44–0.78 million/s |
| Write 64 MB blobs; `dd` | 1.4–1.6 GB/s; 1.6–1.9 GB/s |
| Read and verify 64 MB blobs; `dd`, which has one thread | 4.1–5.7 GB/s; 2.9–3.2 GB/s |

### Forks

One store with a group of 3 million objects, under 20,000 puts and gets a second, on tmpfs and a busy machine. Ranges span 3 runs.

```sh
store_benchmark fork /dev/shm/b --objects 3000000 --object-bytes 100 --batch 256 --rate 20000
```

| | |
|---|---|
| The [fork](../docs/formats.md#forks), if the group has all of the store's recent changes | 14–20 ms |
| The separation | 11–13 s; 9 s and 3.6–3.9 µs of CPU a record without load |
| A batch of puts, p99 | 4.3–6.5 ms during the separation; 4.5–6.1 ms before |
| A get, p99 | 31–38 µs; 23–35 µs before |

## Cold stores

These figures are of commit a2bf20d on [modeled devices](../docs/testbed.md#modeled-devices), with several runs at once on 32 cores. Ranges span 3 runs.

```sh
scripts/measure.py workloads/cold-get.json --json report.json
scripts/measure.py workloads/cold-rebuild.json --json report.json [cold_start.device='"hard-disk"'] [load...]
cold_benchmark /dev/shm/b --objects N --object-bytes B [--hard-disk --gets-per-s 20 --duration-s 12]
```

A uniform get of 1 million sorted objects of 1 KB takes 0.99 to 1.05 device reads. A blob takes one more for its record, and a blob file its inode too. A put of 200 KB takes 2 flushes on each node.

| One node of 4 is wiped, and rebuilt from the others | MB/s | Read p99 against normal |
|---|---|---|
| Flash, 5,400 operations a second on objects of 250 KB on average, 80% of them inline | 770–890 | 1.34–1.64 |
| The same after `kaskade throttle 270000000` | 260 | 1.07–1.13 |
| Flash, 5,400 gets a second, 4 KiB | 280–290 | 0.98–1.20 |
| Hard disk, 60 gets a second, 4 KiB | 39–41 | No stable normal |

By extrapolation, 19 TB return to 3 copies in 30 minutes if 41 nodes take 260 MB/s each, or 100 nodes 105 MB/s. Each of 40 sources then sends 264 MB/s, which is the load of the first row, not of the second.
A rack of 40 such nodes needs 66 MB/s from each of 1,600 peers for 2 hours. Neither has been run.

| Two rebuilds read one store of 96 groups | 1 KB | 4 KiB | 32 KiB | 200 KB | 1 MB | 12 MB |
|---|---|---|---|---|---|---|
| Bytes read for each payload byte, either device | 1.16–1.22 | 1.04–1.07 | 1.0 | 1.0 | 1.0 | 1.0 |
| Flash, MB/s | 145–170 | 450–505 | 1,000–1,060 | 830–870 | 1,070–1,110 | 1,160–1,230 |
| Hard disk with 20 gets a second, MB/s | 30 | 54 | 89 | 26 | 55 | 51–82 |
| Its get p99 without the rebuilds, ms | 20 | 21 | 21 | 58 | 68 | 59 |
| With them, ms | 60–87 | 55–85 | 71 | 72 | 82–92 | 80–180 |
| Its scrub at the highest rate, MB/s | 15 | 22–26 | 26–28 | 28 | 25 | 26 |

No cell reaches the target of 70% of the spare rate, which is about 1,400 MB/s on flash and 100 to 120 on the hard disk. Objects of 100 B read 2.8 to 3.2 bytes for each, mostly their records. The scrub of 19 TB on a hard disk takes over 8 days.

| Start of one store | Seconds |
|---|---|
| Flash, 7.5 million objects, 90,000 puts to replay | 0.8–1.0 |
| Flash, 400,000 packed blobs | 0.2 |
| Hard disk, 2 million objects, 90,000 puts to replay, of which a quarter overwrite | 8.8 |
| Hard disk, 1 million blob files (one run) | 2.9 |

Scaled linearly, 75 million objects with 15 million packed blobs would take up to 17 s on flash, which misses the target of 10 s.

## Simulator and history checker

Commit ee7e8a2.

| Command | Result |
|---|---|
| `kaskade_simulator --seed-count 100000 --require-coverage` | 19 s for 647 million events and 76 simulated hours |
| `kaskade_simulator --catch-planted-bugs --seed-count 20000` | 3.4 s |
| `kaskade check` of 16 million puts and gets on 871,163 keys (the hottest with 5%, 5,000 in flight) | 5.4 to 6.1 s with parsing; 1.2 GB (on 8 busy cores; recorded in commit a49be97) |

## Unavailable groups

Commit 2e7c44d recorded these figures. With two nodes down, exactly the requests for keys in unavailable groups waited: 17 of 400 on 12 nodes with 12 of 256
groups unavailable, for each of PUT, GET, HEAD and DELETE (`cd tests && python3 -m s3.measure_outage 12 3 256 400`).
While requests for 4 to 7% of the groups piled up for 30 s, the p99 of the others was at most 1.04 times normal in 3 runs
(`kaskade bench workloads/unavailable-groups.json --interface s3`, at 1,500 requests a second).
