# The seven remaining stalls

The target for each is a write stall p99 of 50 ms and twice the control, with no group over 250 ms. Messages take 1 ms and syncs 8 ms, so a write takes 12 to 20 ms, and the control is 22 to 25.

| Fault | Floor, and how it is counted | Release 0.2.0 | Now |
|---|---|---|---|
| A node hears no peer | 30 ms: an ordinary write's 20, a probe, an offer and an append | 166 to 176 | 59 and 61 on 60 nodes, from 173 |
| A rack stops gracefully | 25 to 35 ms: a write in flight, and its confirmation in the new term | 97 to 162 | 59 to 69 on 1,000 nodes; 27 to 28 on 12 |
| It returns | The control | 42 to 193, single groups 810 | 36 to 50 on 1,000 nodes, single groups 58 |
| A rack returns after its eviction | 33 ms: a write, and the sync of the swap's epoch | 281, on 1,500 nodes | 145 and 274 on 1,000 nodes; 37 on 60 |
| A node returns wiped, beside clips | The control | 54 to 317 | 39 for the probes, control 35, with 98 MB to copy |
| A node crashes twice while a rack restarts | The rest of a boot, for groups that have both | 1,700 once | Not reproduced |
| A silent node in a group with 2 voters | 170 ms; see below | 382 to 404 | 274 to 294, from 429 |

The runs on 1,000 nodes had a quiet machine, and are one of each workload before and one with the [tolerance](noisy-hosts.md) that was removed later. The others shared one, at a high priority.

`stall-peak` (96 nodes, 1,350 requests a second for each) ran once on the shared machine, and is void by its generator's lag of 13 ms. The controls gave 52 and 106 ms, `ignore-peers` 157, the stops and returns 72 to 83, the double crash 96, and the
return after an eviction 114.

## A node that hears no peer

It answers pings and reads, so only an overdue write shows it. The client asked for a takeover at its second hedge, after 8 times the 75th percentile of writes, and now asks at the first, after twice that percentile. The third voter's probe decides, so a
slow disk costs only the probe. The groups waited 50 to 53 ms at most when the fault began. The slowest one or two came half a second or more later; presumably the monitor had just handed them back to that node.

Asking at 1.5 times the percentile would save 8 ms. I dropped it, since such hints would not be bounded by the credit for hedges.

## Two voters

A group with two voters needs a new member, and only a down mark provides one. After the mark come three epochs of 26 ms each, with syncs between them: a new target, and the swaps. That is 125 ms, and with a suspicion and a probe the floor of this design is about 170.

The mark took a report's 50 ms and a timeout of 200. A false mark costs a group those 125 ms, so it pays to wait about as long and no longer: the timeout is now 50 ms, and still grows with the node's lag. The mark came after 148 ms instead of 311.

With every node paused 10% of the time for 12 s, neither timeout gave a false mark. A voter with 60 ms of delay is now marked down, which cut its groups' stall from 2.3 s to 267 ms (one run each).

Not built: choosing the new target in the epoch of the mark, for 26 ms. That epoch does not know yet whether most nodes are down, in which case no data should move. Reaching 50 ms would need a third voter in a live voter's rack, which the rack rule forbids.

## The double crash

About 25 episodes on 12 nodes, at random offsets, gave no wait near 1.7 s. A group that had one voter in the booting rack and one on the crashed node waited for the boot: up to 215 ms, and 340 on a loaded machine. Where the second crash came within 100 ms of the
node's registration, a few groups had not resumed yet, and waited through the second outage too, for up to 790 ms in all.

## Racks on 1,000 nodes

The same faults on 12 to 60 nodes are near their floors, and at 1,000 nodes the median group is slow too (83 and 101 ms after an eviction). So the cause is presumably the shared CPU: 1,000 processes apply 33 to 46 epochs on 32 cores. I did not profile it.

## Through S3

`stall-peak` on 60 nodes with 4,000 requests a second, one run on the shared machine, against a target of 75 ms. The controls gave 27 and 31 ms, `ignore-peers` 64, the stops 30 and 40, their returns 29 and 35, the double crash 31, and the return after an eviction 35.

## The last runs

They used commit c548d7e on a machine whose host withheld 60 to 1,154 CPU-seconds from each large run, and are void. `stall-peak` failed 3.1 million requests with the most withheld, and at 80% of saturation (271,000 a second) its controls were 480 and 696 ms. So
**no fault is confirmed at the peak's load or at 80%**. On 1,000 nodes the controls were 145 ms, and the rolling restart had 3,712 false takeovers.

`stall-evicted-rack` had 59 false down marks and stalls of 2.2 s there. An eviction leaves thousands of rows with two voters until their stand-ins vote, so most nodes had the timeout of 50 ms. It now applies only while two racks are up, where that state lasts. The run was not repeated.

## A simulator seed

One of 20,000 seeds, 8076 on commit bc71e4b, ended with a voter change that never started. Its scenario has an `echo_timeout` of 345 ms, so an idle node counts as monitored for only a third of each second between its heartbeats. The sweeps, two a second, stayed in the other
two thirds for 50 s. The default of 2.5 s has no such gap. The scenario is unchanged; a node now sends its idle heartbeats at least 2.5 times in each `echo_timeout`.

## How much is the one machine's own limit

`scripts/measure_bystander.py` runs an independent cluster of 3 nodes on the same cores. No fault reaches it, so its longest write in a fault's window is what the machine adds; it is 22 to 31 ms when nothing happens.
Three runs each on an otherwise idle machine, in ms. The first five rows are of commit b03c0f3c. The others alternate release 0.3.0 with commit 86d18026.

| Fault | Write stall p99 | Bystander | Release 0.3.0 |
|---|---|---|---|
| 1,500 nodes beside 4 listings a second: control | 240, 145, 105 | 202, 63, 77 | |
| A rack returns after its eviction | 342, 166, 214 | 187, 80, 85 | |
| 2,400 nodes: a rack is killed | 84, 89, 93 | 51, 58, 59 | |
| It is paused | 238, 199, 222 | 94, 67, 159 | |
| 1,000 nodes: a rack stops gracefully; the worst of three | 109, 102, 80 | 62, 45, 65 | |
| 1,000 nodes: a rack is killed | 104, 101, 89 | 92, 55, 47 | 104, 86, 102 |
| It is paused | 42, 43, 40 | 34, 62, 43 | 96, 45, 47 |
| 600 nodes: a node hears no peer | 58, 57, 56 | 22, 23, 23 | 72, 59, 57 |
| Its disk fills | 89, 127, 90 | 22, 26, 22 | 589, 768, 598 |

- **Racks.** A plain write on the same machine takes a third of the stall or more, mostly about half. A takeover needs twice the steps of a write, and each waits for a core, so the machine can explain these rows. It is the product's own work that fills it, though:
  the slowest writes beside a paused rack of 2,400 nodes start 0.9 to 1.5 s after the pause, when all nodes get its down marks. On [separate machines](full-size-runs.md), a silent rack stalls no longer than a silent node.
- **1,500 nodes** are saturated without any fault. The return is within twice that control in two of the three runs, and 2.04 times in the third.
- **A filled disk** is no limit of the machine. It gained with this round's changes, presumably because a put [no longer needs credit](bugs/full-voter-stops-puts.md) from the full voter. On 30 nodes, the slowest groups were those that the node led when its disk filled; they wait for the monitors, since no takeover replaces a primary that answers.
- **A node that hears no peer** is not either. Its groups wait twice the 75th percentile of writes, as above.

In the same alternating runs, `peak-mix` completed 644, 632 and 690 thousand requests a second against 575, 685 and 686, at 22.2, 21.9 and 20.1 µs of node CPU against 27.5, 20.3 and 20.3. Through S3 it completed 83, 79 and 81 thousand against 81, 77 and 78.
The p99 of `video-sizes` through S3 overlapped at every size. So the 13% since release 0.2.0 are not won back; nothing was tried for that.
