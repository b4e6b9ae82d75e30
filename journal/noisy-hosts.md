# Takeovers on noisy hosts

## Problem

On separate machines, 20,000 groups had 17,000 to 53,000 false takeovers in 50 s ([where-time-goes.md](where-time-goes.md)). With their ratifications and hand-backs they caused 5 to 20 epochs a second. The target is 1% of the
groups a minute. The third voter waits 1.5 round trips, and all that it learns of delays adds 8 ms at most.

The fault `steal-cpu` reproduces this on one machine. It pauses the event loops of single nodes and of whole racks, for exponentially distributed times. Nobody had recorded the real hosts' pauses, only their share
of the time, so I used three models. Each run is `workloads/noisy-hosts.json` with other values: 96 nodes in 12 racks, 1,600 groups, a round trip of 8 ms, 225 requests a second for each node, and noise from the load's start on.

| Model | Nine racks: share of the time, mean pause | The three others |
|---|---|---|
| Few noisy (the workload file) | 2%, 2 ms | 10, 20 and 30%, with as many ms |
| All noisy | 10%, 20 ms | 20, 35 and 50%, 20 ms |
| Rare pauses | 2%, 20 ms | 10, 20 and 30%, 20 ms |

## The limit

Nothing tells a pause from a failure until it ends, and the other voters know no more than the client. With r pauses a second and a mean of m, a timeout T gives 60 r e^(−T/m) takeovers a minute. For 1% at m = 20 ms, T is 175 ms at one
pause a second and 220 ms at ten. A real failure of that node then stalls for T and three round trips, while its control is the longest pause in a few seconds, about 60 ms below T. So **on a noisy primary the two targets exclude each other**:
few false takeovers, and a stall within 25 ms of the control. Each factor of e in takeovers costs one mean pause of stall.

A failure also leaves two voters, and every write then waits for both. Before it, writes waited for the primary and the faster follower. No trigger changes that, and it sets the p99 of every stall below.

The way out is that noisy nodes lead no groups. That needs quieter voters to exist.

## First design: wait out the pauses (removed)

[patches/pause-tolerance.patch](patches/pause-tolerance.patch) has its last version. Each node measured how late its timers fired, kept the longest lateness that recurred every 5 s, and reported it to its peers and the monitors. Its third voters then
waited four times as long, at most 200 ms, and the monitor moved its primaries to quieter voters. A check ended only with an answer on time, so a steadily slow primary was still replaced.

One run of each row, on a machine that others loaded heavily, at a high priority. Stalls are the p50 and p99 over the groups, in ms. 1% a minute is 13 takeovers in the last 50 s.

| Model | Trigger | False takeovers: first 10 s; last 50 s | Epochs from 20 to 39 s | Write p99 | Control, a rack's groups | A quiet rack loses power |
|---|---|---|---|---|---|---|
| Few noisy | Before | 296; 484 | 30 | 40 | 24, 81 | 65, 210 |
| | Tolerance | 363; 2 | 2 | 29 | 24, 47 | 73, 168 |
| | And the client never raises its timeout | 410; 0 | 2 | 31 | 26, 39 | 55, 197 |
| | And the client adds at most 16 ms, with a factor of 6 | 356; 0 | 2 | 32 | 24, 58 | 65, 197 |
| | Second design, during other load | 423; 72 | 3 | 42 | 73, 100 | 80, 167 |
| All noisy | Before | 934; 2,608 | 50 | 91 | 101, 164 | 134, 259 |
| | Tolerance | 881; 65 | 9 | 100 | 80, 163 | 143, 424 |
| | And the client adds at most 16 ms, with a factor of 6 | 1,657; 62 | 16 | 100 | 71, 145 | 202, 326 |
| Rare pauses | Before | 532; 867 | 34 | 59 | 72, 101 | 118, 255 |
| | Tolerance | 731; 977 | 36 | 60 | 42, 129 | 92, 181 |
| | And the client never raises its timeout | 961; 1,719 | 39 | 58 | 36, 103 | 84, 197 |

It worked on two of my three models, and I took those for the likely ones. **Real machines were the third.** These are 240 nodes on 12 virtual machines, with 8,000 groups, 1,350 requests a second for each node and a round trip of 12 ms.
The noise differs from run to run, and 1% a minute is 33 takeovers in the window.

| Variant | False takeovers in 25 s | Control p99 | Silent rack p50, p99 |
|---|---|---|---|
| Before, three runs | 1,603, 2,729, 1,899 | 115, 121, 97 | 84, 250; 46, 115; 46, 138 |
| Tolerance from the node's timers, three runs | 1,725, 3,701, 2,615 | 91, 148, 113 | 87, 373; 93, 186; 81, 241 |
| Also from its round trips to two peers; the third voter adds its own pauses | 2,667 | 116 | 50, 209 |
| The third voter asks the successor once more instead | 1,633 | 169 | 45, 187 |
| Second design, without the doubling of the probe's timeout; three windows of one run | 2,412, 2,408, 2,010 | 87, 70, 70 | 37, 156 |

The nodes' timers saw almost nothing: the median node of eight racks reported no pause. The pauses were in each machine's network path, and hit a whole rack about once a second somewhere in the cluster. Probes saw 8 to 24 ms, the ordinary jitter, which does not
predict them. A replaced primary answered again after 25, 59, 145 and 299 ms at the 10th, 50th, 90th and 99th percentile, counted from the first probe. A takeover starts at about 25 ms and takes about as long, so **half of these takeovers shortened a stall**. The target
would need a timeout of over 300 ms, which every real failure would wait for.

It also did harm. With it, 2,400 nodes on one machine collapsed, with stalls of 11 s. The likely cause is that all nodes sent their reports to all peers in step, which was itself a recurring pause.

Another wrong guess: that the client's adaptive timeout had become a pure cost. Without it, a quiet cluster of 60 nodes had 22 false takeovers against 4.

## Second design: keep the takeover, and stay away (chosen)

A lost ballot is the measurement. It covers the whole path, counts only pauses that delayed a write, and costs no message.

| Rule | Why |
|---|---|
| The probation is 60 s instead of 10, and a down mark ends it | One real rack lost primaries at 164 voters, got them back, and lost them at 223 voters 14 s later. A node that failed has its own probation. |
| The ratification prefers the voter that has gone longest without losing a ballot | The successor is the first other voter, so ballots alone alternate between two and never reach the third |
| A node that loses in a second pause hands off the rest | A pause moves only the groups in which a request waited. It stops when most nodes are in this state, since the cause is then load. |

The three rules were not measured apart. With three noisy racks of 12, takeovers fell to 8 in the 29 s after the first 10, from 362. On the real machines **the count did not fall**, and neither did the two epochs a second. That run had the lowest waits
of all (a write p99 of 37 ms against 51 to 67 in five others), but it is one run, and its hosts may have been quieter. Its prober also lacked the doubling of the timeout after a takeover, which the product keeps, so the exact combination has not run there.

Both targets are missed on those machines. I chose the stall over the count.

**Not built:** making a takeover cheaper for the map. Ratifying every 10 s instead of at every policy tick would cut the epochs twentyfold, but delays voter changes and splits, which need ballot 0.

**Since built:** [a cheaper takeover](false-takeovers.md), which also has the later attempts on groups with two voters.
