# The failure detector: a short timeout without false verdicts

This is the design from before takeovers. `down-marks.md` tells which parts were deleted, and why.

## Problem

For a node that goes silent, detection is most of the stall: peering and the first write take about 25 ms. Heartbeats alone cannot be
fast and cheap at once, since the timeout is several periods and 1,000 nodes pay for every period while idle. A fixed short timeout
marks healthy nodes down whenever the CPUs are oversubscribed, and each failover then adds load.

## Design

- **Traffic starts the clock.** A stall matters only if requests are waiting, and then an overdue request names the suspect within a
  hedge delay. Heartbeats (200 ms) serve only idle clusters and rule O. 50 idle nodes used 1.2 ms of CPU a second each.
- **Nodes report early, and the monitor holds the timeout.** Had the node waited a full timeout and the monitor then checked with
  another, the two would add up. A node reports after 15 ms, and only the monitor waits 70 ms.
- **The monitor probes the witness too.** That one control shows that the monitor is not cut off, that the witness is not, and how slow
  the cluster is. So nodes need no logic for "am I the broken one": a node that cannot receive accuses its peers, is probed as their
  witness, and is marked down itself.
- **Observers are chosen by the sender.** Whoever receives heartbeats observes. No two nodes need to agree on a map for that.

Not built: a separate thread that answers probes, which would tell a busy event loop from a dead process and allow a shorter timeout. It
needs a second authenticated socket and a watchdog for a hung loop, the simulator would not run it, and it does not help against a
descheduled virtual CPU.

## What went wrong

| Bug | Found by | Fix |
|---|---|---|
| A starved monitor counted its lag twice: its running time stood still while it was late, and the timeout grew with the same lag. With delays up to 280 ms it gave no verdict in 20 s | Unit test with random descheduling | Only lag beyond the recent maximum stops the running time |
| Pausing one of 24 nodes for 400 ms each second: the first four were marked down in 125 ms, and later ones not at all. Resumed nodes reported their pause as lag and filled the 90th percentile, and each unmarked one then added a long round trip to the shared maximum | A benchmark of the client | Nodes that were just marked up again are left out of the percentile, and the shared round trip is the second-highest of distinct nodes |
| An idle node that could not receive was never marked down if it observed nobody, since it had no heartbeats to miss. With 3 random observers each, about 5% of nodes observe nobody | A cluster test that hung | Such a node probes one peer a second |
| A verdict went silent, none, silent within 10 ms, because the timeout stretched after it had passed | The monitor's log in a benchmark | Only an answer or the loss of all witnesses ends a silent verdict |

## Measurements

`workloads/failure-detection.json` (300 nodes, 1 ms delay, 8 ms syncs) on a quiet 32-core machine, three runs, before the last three fixes
above. No run had a false down mark.

| Fault | Fault to map, ms | Write stall p99, ms |
|---|---|---|
| Pause | 137, 127, 115 | 173, 156, 140 |
| Power loss | 126, 136, 172 | 166, 179, 205 |
| Cannot receive | 130, 130, 128 | 163, 157, 152 |
| Cannot send | 134, 150, 133 | 161, 175, 159 |
| Rack loses power | 189, 154, 158 | 220, 191, 185 |
| The same, with the leading monitor | 273, 154, 167 | 319, 186, 189 |

The monitor's log splits a typical 128 ms into 87 for its probe (70, and 4 times a round trip of about 4), 11 to 17 for the commit, and
the remaining 25 to 30 for the client's hedge, the hint and the node's report. The 172 ms run had one round trip of 14 ms before it, which
added 56 ms; that is the second reason for using the second-highest round trip.

The host also withheld the virtual CPUs for 186, 45 and 4 s in all during these runs. After the fixes, with at most 2 s withheld and with
other modules faster too, the four single-node cases took 119 to 128 ms to the map and stalled writes for 141 to 151 ms; a rack took 139
to 144 ms. With the leading monitor it took 245 to 253 ms in all three runs, where two earlier runs had 154 and 167; the cause of that
difference was not traced.

The timeout stayed at 70 ms. Each millisecond off it is one off the stall, but also off the longest unannounced pause that a healthy node
survives, now about 100 ms, and no long run at a lower value was made.

Overload, with 100 nodes, monitors, etcd and the generator confined to 6 cores of a machine that had a load average near 100: a closed loop
completed 23,000 operations a second. 40 s at 80% of that, with 10 s at twice, gave no down mark, while reads waited up to 1.5 s.

## Nodes that run but are broken

Two faults were added to the test bed, since a node that accuses its peers had only been tested in simulated time. `accuse-peers` reports all peers as
crashed every 15 ms. `ignore-peers` drops what other nodes send, which makes an honest detector accuse them all.

The second case waited for the 500 ms of the *partitioned* verdict, which is long because a busy or lossy network also makes nodes accuse each other. But
then the accusations are spread. If three racks accuse one node, and nobody but that node accuses them, 100 ms now suffice. The first version also counted
reports of resets, and an existing test showed that two stale ones then marked a live node down.

Write and read stall p99 in ms, with 1 ms delay and 8 ms syncs, one run each, without a false down mark:

| Fault | 60 nodes (`workloads/partial-faults.json`, timeout still 70 ms) | 1,000 nodes, 30,000 operations a second |
|---|---|---|
| Syncs take 3 s | 36, 6 | 55, 15 |
| Cannot receive | 146, 12 | 216, 13 |
| Cannot send | 144, 10 | 164, 36 |
| Ignores its peers | 205, 9 | 304, 30 |
| Accuses its peers | 22, 5 | 50, 30 |
| Is paused | 144, 12 | 456, 27 |

The kind of fault does not explain the differences at 1,000 nodes; the stretch does. The monitor's timeout was 75 ms for the node that could not send, 131 ms
for the one that could not receive, and 289 ms for the paused one, 2 s after another node's return, when a round trip of 56 ms had been seen in its rack.
The earlier 407 ms for a node that cannot receive probably had the same cause, and the stops of `descriptor-table.md` were one source of such round trips.

## How low the timeout can go

The monitor logged each slow answer of a suspect, with the lag known before it. In six closed-loop runs of 12 nodes on 2 cores, the base timeout that would
just have given a false verdict was at most 48 ms, then 26 ms.

- **50 ms** leaves no margin. **60 ms** was tried, with timeouts checked every 2 ms instead of 4. It gave one false mark at twice saturation, for an answer
  after 155 ms of a timeout of about 152, so the timeout stays at **70 ms**.
- **The larger of the timeout and 4 times the lag, instead of their sum,** would shorten the stretched cases above. It would have failed: one answer took
  668 ms at a lag of 155 ms.

Monitors now log every answer of a suspect that took over half of its timeout.

On a network that drops packets (`overload.md`), answers came after 242 to 245 ms: TCP retransmits a lone lost segment only after 200 ms. That run had 3 false
down marks. A monitor now repeats its probe every quarter of the timeout, so that a later segment reveals the loss. Later runs still had 0 to 2, all as
*partitioned* where the log was read: in a cluster of 3 racks, two stalled connections suffice. The 100 ms rule is therefore off while lag adds 100 ms or more
to the timeouts. Two runs after that had 1 and 0, so a saturated network that drops packets can still cause a false down mark.

A second run of the 60 nodes, with the final timeouts, on 4 cores beside another benchmark, gave write stalls of 108, 167, 151, 229, 37 and 178 ms and read
stalls of 18, 31, 16, 18, 15 and 41 ms, in the order of the table.

## 30 minutes at 80%

24 nodes on 2 cores, 20,692 operations a second after a closed loop of 25,865, with the 60 ms timeout (commit 2c6a026): no false down mark and no failed request
in 38 million. The slowest answer of a suspect took 115 ms of a timeout of 146. Other benchmarks used the machine's other cores, so the cluster was at times overloaded:
the read p99 was 194 ms, and the longest wait 13 s. The detector's later changes, such as the second witness for a silent verdict, were not part of this run.

## Packet loss, second attempt

The setup of `overload.md` (`tbf rate 100mbit burst 64k limit 250k`, 12 nodes, 16 clients), 20 s with two phases at twice saturation. Old and new programs ran at
the same time in separate namespaces, on a busy machine. Every false verdict was *partitioned* with two witnesses.

| Detector | Runs | With a false verdict at any monitor | False down marks |
|---|---|---|---|
| Before | 19 | 7 | 5 |
| Retracted reports stretch the partition timeouts | 12 | 2 | 1 |
| And 16 times the cluster's round trip | 12 | 0 | 0 |

The monitor's own probes are small and repeated, so they hardly notice the loss. A retracted report measures a stalled connection directly, but only once it
ends; the round trip warns earlier. Stalls count only if two pairs share no node, so one broken node delays no verdict. Twelve runs show a lower rate, not zero.
The price: for some seconds after an overload, a node that reaches only the monitors is marked down later.

Not built: probes over UDP. They would keep a node up whose TCP is broken, as behind a wrong MTU.

## A monitor that hears one rack

A leader that reached etcd and only its own rack marked the other racks down after 500 ms, on one witness, before a standby took over at 1.5 s. By itself it
cannot tell this from the failure of all other racks. A longer timeout would slow that case, so it asks the other monitors: it withholds the verdict and says
in its beacon that it cannot lead. If a majority of the monitors says the same, the verdict stands one beacon later. Without a majority it stands after 10 s.
With fewer than 3 racks each node is a witness by itself, and this rule does not apply.

## The stretch of a past overload

1,000 nodes at 30,000 operations a second; every 2.6 s another node goes silent for 0.6 s, so each fault comes 2 s after a return. The returns stretched
nothing: the cluster's round trip fell steadily, through 114, 51, 21, 9 and 3 ms. The peak was older than the first fault, so it came from the start or the preload,
and a half-life of 2 s keeps it for 10 s. Write stall p99 in ms of the five faults, one run in each row, none with a false down mark:

| Detector | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 616 | 370 | 237 | 174 | 153 |
| Others' lag limited to 6 times the current round trip; retracted reports stretch *silent* too | 583 | 375 | 270 | 198 | 165 |
| Limited to 4 times; retracted reports stretch only *partitioned* | 268 | 253 | 206 | 171 | 164 |
| The same again | 339 | 263 | 218 | 172 | 157 |
| The same, void: the generator lagged by 12 ms | 504 | 393 | 325 | 721 | 224 |

A wrong guess: that only packet loss causes long retracted reports. A lack of CPU time does too, and they cancelled the whole gain. The suspect's own lag and
round trip are not limited, since one hot node can be slow beside quick witnesses; that is the 721 ms. No false mark came from `rack-failover.json`,
`rack-with-leaders.json`, or 18 s of a closed loop on 2 cores.

Two more runs of 30 minutes at 80%, each alone on a virtual machine, had no false mark either: 15,700 operations a second at fe821d6, and 33,100 at d93c55a. Neither stayed at 80%. Closed loops on that machine
gave 19,600 to 58,300 within 35 minutes, with two somewhat different mixes, and both runs had waits of over 40 s.
