# Where the time goes at full size

**Question for many machines.** One machine runs 1,500 nodes only at 4% of the user's peak, so it cannot say what the nodes wait for at that peak. At 1,200 nodes and 1.08 million
requests a second, and then at 2,400 nodes: how far is each phase of the main job from its limit, where does the time go, and why are the last groups last?

## Method

Commit 1fefcfe, one run of each column. A rack of 40 nodes is one virtual machine of 8 cores with one disk and real syncs. Three machines of 2 cores run the monitors and etcd, and 26 to 30 of 8 cores generate
the load. All use [`packet_batcher`](../docs/testbed.md#networks-that-are-limited-by-packets), so a round trip takes about 10 ms. The load is `workloads/full-size.json`: objects of 1 KiB, 5 reads for each write, Zipf 0.8, for 50 s.
A node is paused, and a rack loses power for 10 s. The stores are nearly empty, and all requests are native. `scripts/profile_machine.py` sampled every machine twice a second, and `slowest_groups` in the report names the last groups.

The hosts withheld up to 5 of a machine's 8 cores ("steal"). The two runs at 1.08 million a second are void by `bench`'s rule, with a generator lag p99 of 19 and 22 ms. No run had a violation or a false down mark.

## Before the feed and the index servers

Cells are 50%, 90% and the last, for the first start interpolated between polls; for single requests, the median and the slowest 1%. The shares of time are in cores of the median rack's 8.

| Phase, and what is counted | Nodes; requests a second | Measured | Limit, and how it is counted | Where the time goes | Why the last were last |
|---|---|---|---|---|---|
| First start, until a group serves | 1,200 | 6, 8, 9.3 s | 1.5 s: 1.2 to start 40 processes, and 40 maps into one machine at 270 MB/s | 7.2 idle, 0.4 computing, 0.3 sending: nodes wait for the map | Each node gets the whole map from a monitor; the busiest sent 176 MB/s |
| | 2,400, with 80,000 groups | 25, 35, 59 s | 2 s, likewise | 5 to 7 idle. The monitors' machines had 0.2 to 0.4 of 2 cores idle, and sent 430 MB/s together | The same queue. The monitors also missed each other's heartbeats, and the lead changed dozens of times |
| Read, before the first fault | 1,200; 270,000 | 16, 81 ms | 10 ms: one round trip | 1.5 in nodes, 1.0 sending, 1.0 waiting for the disk, 3.7 idle, 0.9 steal. A node waits for a core 16% of the time | Machines with 3 to 5 cores of steal |
| | 1,200; 1,080,000 | 28, 1,220 ms | The same | 2.9 in nodes, 2.0 sending, 1.8 waiting for the disk, 0.4 idle, 0.4 steal. A node's threads wait for a core 80% of the time, and run 7% | Two generators that fell behind; the other 24 had a p99 of 108 to 483 ms over the whole run |
| Write, before the first fault | 1,200; 270,000 | 27, 111 ms | 21 ms: two round trips and a sync | As for reads. The disk is busy 55% of the time | As for reads |
| | 1,200; 1,080,000 | 52, 1,270 ms | The same | The disk is busy 96% of the time, with 1,600 flushes a second | As for reads |
| Write stall of a group, rack without a fault (control) | 1,200; 270,000 | 60, 135, 377 ms | 21 ms | As above | 21 of the 30 slowest writes came from one generator |
| Write stall of a group, silent node | 1,200; 270,000 | 133, 590, 733 ms | 42 ms: a write, a round trip of silence, and a ballot's round trip and sync | As above | Not established; the down mark took 1.4 s |
| Write stall of a group, silent rack | 1,200; 270,000 | 148, 602, 1,562 ms | 42 ms | 1.6 in nodes, 1.1 sending, 1.1 waiting for the disk, 3.2 idle | All 30 slowest groups had one of their two remaining voters on the machine with 5.2 cores of steal |
| | 1,200; 1,080,000 | 3.2, 7.8, 8.8 s | 42 ms | As without the fault | All 30 came from one generator with 3.2 cores of steal, which completed 92% of its rate. The median generator's longest write took 2.2 s |
| The rack returns, until a node has what it missed | 1,200; 270,000 | 2.3, 2.5, 3.3 s | 1.3 s: the start, and 31 MB at 270 MB/s | On that machine 1.8 in nodes, 1.2 sending, 3.2 idle, presumably by pacing | No long tail |
| | 1,200; 1,080,000 | 4.3, 5.5, 6.0 s | 1.7 s, for 120 MB | 3.0 in nodes, 1.9 sending, 0.8 idle | No long tail. But `status` said clean only after 18 s, when the load ended |
| A page of a listing, 4 a second | 1,200; 270,000 | 1.25, 2.0 s | 20 ms: two round trips | The client asks 1,200 nodes, a window at a time | It waits for the slowest node |
| All of it | 2,400; 1,080,000 | Reads 27 ms, 30 s; 454,063 of 63 million requests failed | | 2.2 in nodes, 1.5 sending, 1.9 waiting for the disk, 1.6 idle. The monitors' machines had 0.1 of 2 cores idle | 453,357 failures were on one generator with 4.1 cores of steal. The rack's down marks took over 4 s, and its return 18 s |

At the peak a request costs the nodes 82 µs, three fifths of it in the kernel. Its messages alone would cost about 25 µs, at 10 µs for an unbatched message's two ends.

## The hard cases, by what they cost

1. **A noisy machine causes takeovers without end.** 17,401 false takeovers in 50 s at a quarter of the peak, 39,680 at the peak, and 52,735 at 2,400 nodes: each group about once or twice a minute, against a target of 1% a minute.
   They cause 5 to 20 epochs a second, each sent to every node, and the hand-backs keep the cluster from ever being clean under load. Machines mostly wait here, so the coordination must change: a primary that was slow should not get its groups back at once.
2. **With two voters left, the slower one sets the stall.** Only a third voter that votes quickly helps.
3. **The monitors send every map to every node.** That is the whole of the first start, and at 2,400 nodes it starves their own heartbeats. Nodes should pass maps on. My monitors' machines were too small for that size, and
   the tunnel took 40% of their cores, so that run overstates the problem; the bytes are the product's.
4. **A client that is short of CPU collapses instead of shedding load.** One generator at 46% of its rate kept a queue of 25 s, and failed 453,357 requests by timeout.
5. **Listings** are 60 times their limit, and one `kaskade ls` at 2,400 nodes takes 4.1 s, most of it presumably for its connections.
6. **CPU per request** is 3 times the cost of its messages.

Wrong guess: I expected the rack's silence to dominate the run at the peak. It was one generator's machine, and without `slowest_groups` the report's quantiles would have blamed the failover.

## With the feed and the index servers

**Question for many machines.** On one machine, 1,500 nodes missed the target for a page at 50 pages a second, with the cores saturated. Do 1,200 nodes serve 2,000 pages a second when index servers have machines of their own, and what do their polls cost the nodes?

Commit dc3c87e, on other machines than above, with 4 cores for each monitor and 8 index servers in 4 slices on machines of their own. 1,200 nodes serve 270,000 requests a second; one run of each row. No run had a violation or a false down mark.
The noise differs between the two sets of machines, so only the listings can be compared with the first table.

| Phase | Listings | Measured | Limit | Where the time goes | Why the last were last |
|---|---|---|---|---|---|
| Read; write, before the first fault | None | 16, 70 ms; 27, 108 ms | 10; 21 ms | 1.6 in nodes, 1.0 sending, 1.0 waiting for the disk, 3.4 idle, 0.9 steal. An index server uses 0.3 cores | Not traced; eight racks had 1.6 to 4 cores of steal |
| | 2,000 a second | 17, 84 ms; 31, 134 ms | The same | 1.8 in nodes, 1.2 sending, 1.6 waiting for the disk, 2.0 idle, 1.1 steal | Likewise |
| A page of 1,000 keys, through the faults | 2,000 a second | 285 ms, 5.3 s; 90% within 561 ms | 80 ms: two round trips, and a rotation of 1,200 polls at 20,000 a second | An index server uses 1.4 cores, its loop 0.44. Five of the eight machines had 2 to 3.5 cores of steal. Pages wait for confirmations | 289 of 99,022 failed as unavailable. The errors name primaries in three racks, mostly rack 20 |
| Write stall of a group, control | None | 41, 61, 138 ms | 21 ms | As above | 17 of the 30 slowest came from one generator |
| Write stall of a group, silent rack | None | 69, 140, 357 ms | 42 ms | As above | 18 of the 30 slowest had a voter in one other rack |
| | 2,000 a second | 122, 338, 2,711 ms; control 59, 171, 619 | 42 ms | As above | All 30 slowest had one of their two remaining voters in rack 20 |

Listings went from 4 pages a second at 1.25 s to 2,000 at 0.29 s, for 14% more node CPU. The target, a p99 of 100 ms, is missed by far. **What stands in the way:** a page needs the second-fastest voter of *every* group, so its wait is the maximum over
the cluster's machines, and with a rack down, one slow machine delays every page. No group's write took over 2.7 s, yet pages failed after 4.5 s; I have not found out why their groups stayed unconfirmed. False takeovers are unchanged: 18,249 and 25,122 in 50 s.

Another 609 pages failed by a defect of `bench`, now fixed: they showed the keys through which its generators meet.

## With pause reports

**Question for many machines.** On one machine, injected CPU bursts no longer cause takeovers once nodes report their pauses. Does that hold for the noise of real hosts, and what does it cost the stall of a real failure?
Twelve racks answer that, with the commits before and after the change alternating on the same machines.

It did not hold. 240 nodes on 12 machines served 1,350 requests a second each, and the hosts withheld 0.7 cores of the median machine and 2.9 of the worst. Three runs of each commit, with 8,000 groups:

| | False takeovers in 25 s | Write stall p99 in ms: control | Silent rack |
|---|---|---|---|
| Before | 1,603; 2,729; 1,899 | 115; 121; 97 | 250; 115; 138 |
| With pause reports | 1,725; 3,701; 2,615 | 91; 148; 113 | 373; 186; 241 |

A replaced primary answered again after 59 ms in the median case, and 299 ms at p99. These are real pauses of a whole machine's network, rare for each machine, so nothing can learn them. Pause reports were removed.

## The whole job

**Question for many machines.** Does the user's job as a whole run without a failed request: S3, 4 KB to 64 MB, listings, 1,350 requests a second for each node, and a silent rack during a refill?

Commit 003b3268, which still had pause reports, on the same machines: 12 racks of 5 nodes, 2 index servers, and 7 machines with a generator and a gateway of 4 threads each. The load is `workloads/whole-job.json`; one run of each column.
Neither had a violation, a failed request or a false down mark, and the cluster was clean 2.4 and 2.7 s after the rack's return.

| In ms | Through S3 | Native | Limit |
|---|---|---|---|
| Read: median, p99 | 15, 209 | 12, 41 | 10: one round trip |
| Write | 21, 170 | 20, 50 | 21: two round trips and a sync |
| Page of a listing | 62, 270 | 40, 88 | 20: two round trips |
| Write stall, control: p50, p99, last | 95, 217, 1,110 | 54, 198, 1,893 | 21; 240 for 64 MB on this network |
| Write stall, a node crashes | 255, 700, 714 | 40, 97, 108 | 42 |
| Write stall, silent rack during the refill | 166, 403, 818 | 70, 279, 1,277 | 42 |

**Where the time goes.** Nothing is busy. Of 8 cores, the median rack has 0.9 in nodes and 6.4 idle; the median gateway machine has 1.6 in the gateway, 0.7 in the generator, 5 idle and 0.8 withheld. Requests wait.

**Why the last were last.** Through S3, one or two of the seven gateways at a time had a backlog of 200 to 1,000 ms for a few seconds, whether or not a fault was near. In the window of the node's crash, the median group's stall was 32 to 73 ms at six gateways and 659 at the seventh.
Without objects over 32 KB, two gateways still had a read p99 of 158 and 219 ms, and three under 50. The slow ones are those whose generator lags most, so their hosts paused them, but a lag p99 of 12 ms became a read p99 of 528. Native clients with a lag of 5 ms had 46 to 63.
I have not found what amplifies it. A thread that is 40% busy needs long to work off a pause, and with shared connections each paused thread may delay the others. In the native run the last were the objects of 64 MB.

**What the test network limits.** A machine sends at most about 270 MB/s, so the mean object has 10 KB where the user's has 250, and a round trip takes 10 ms. The stores held 2 GB. **Extrapolated:** that 2,400 nodes behave as these 60 at the same load for each.

## With map relays

**Question for many machines.** At 2,400 nodes one machine is saturated, and its control stall varied from 30 to 338 ms. Have the relays and the compact map removed the first start of 59 s, the monitors' overload and the slow down marks of the first table?

Commit 3f213445: 2,400 nodes and 80,000 groups on 60 machines, monitors with 4 cores where they had 2, and 24 generators. One run of each row, on other hosts than before, which withheld 1.3 cores of the median rack and 4.8 of the worst.
Both runs under load are void, with a generator lag p99 of 24 and 57 ms. Neither had a violation or a failed request.

| Phase | Measured | Before | Limit | Where the time goes | Why the last were last |
|---|---|---|---|---|---|
| First start, until clean | 8.3 s | 59 s | 2 s | Racks have 6.8 of 8 cores idle, monitors 2.6 of 4. The busiest monitor sends 12 MB/s | Not traced: `status` gave no answer between 2.3 and 8.3 s |
| Read; write, at 405,000 a second | 23, 206 ms; 34, 250 ms | | 10; 21 ms | 1.8 cores in nodes, 3.7 idle. A node's loop runs 4% of the time, and waits for a core 25% | The median generator had a read p99 of 114 ms. Generator 0, which also watches the map, had 6.1 s |
| Write stall, control | 119, 2,073, 7,954 ms | | 21 ms | As above | All 30 slowest came from generator 0. The median generator's p99 is 214 ms |
| Write stall, silent rack | 170, 455, 1,750 ms | | 42 ms | As above | 20 of the 30 slowest had a remaining voter in one rack. The median generator's p99 is 484 ms |
| The rack's down marks; clean after its return | 2.3 s; 13.9 s | Over 4 s; 18 s | 1.1 s; 1.3 s | The leader's loop uses 0.6 cores | The cluster became clean only when the load ended, since takeovers and hand-backs never stop: 50,912 false ones in the run |
| All of it, at 810,000 a second | Reads 41 ms, 28 s | 27 ms, 30 s, with 454,063 failures at 1,080,000 | | | Five generators had a read p99 over 12 s, and twelve under 300 ms. The load started 9 s late, so its faults missed their probes |

The monitors are no longer the bottleneck, although standby monitors still claimed the lead three times for under a second. **What stands in the way** now is a client on a paused host: it needs many times the pause to recover, as the gateways of the whole job did.

## With a record of the hosts' pauses

**Questions for many machines.** One machine has no pauses of single cores or whole hosts, and cannot offer the peak.

1. Why do gateways turn a lag of 12 ms into a read p99 of 528 ms? The 24 machines of [the whole job](#the-whole-job) answer that, if each records its own pauses. It was [the allocator](gateway-heap.md).
2. At 1,200 nodes and 1.08 million requests a second, do the promises on stalls hold, and what is the next bottleneck? That needs 60 machines for the nodes and 30 for the generators, so that none is saturated. [Those runs](full-size-runs.md) have a page of their own.
