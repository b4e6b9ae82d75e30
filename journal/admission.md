# Client: one admission policy, with leases and lanes

[one-load-controller.md](one-load-controller.md) has since removed the pacing of the backlog, and changed the order of the queue.

## The problem

The client of [overload.md](overload.md) had three limiters: a window with its queue, 50 repeated messages a second during congestion, and a token bucket for hedges. Each was
added for one failure, and together they had four of their own:

| Symptom | Cause |
|---|---|
| After an outage, requests waited 30 to 60 s | The backlog's window shrank while latency was over 1.3 times normal, whatever the reason. Then only the rule for deadlines moved it. |
| Requests for unavailable groups slowed all others | They left the window after 0.8 s, but each went on retrying, and each map change and disconnect visited all of them. |
| A hot key with 40,000 requests in flight gave unknown outcomes | New writes passed interrupted ones, until the group had forgotten their results. |
| A latency that stayed 50 ms above normal held a busy client at about 128 requests in flight | The normal latency rose only below that window. Its test missed that, since it looked only at the newest requests, which go first. |

## The design

A request sends only under a *lease* on the window. When that ends it queues again, so retries pass through the same window as first attempts. Hedges and repeats during congestion
spend one credit, which leases earn.

- **Lanes.** The reads of a group, and its writes, are a lane. One that completes nothing for a lease, or lacks a quorum by the map, is stalled: its requests wait without timers or
  messages, behind 4 probes that are outside the window. Reads and writes are apart because a group may serve only one kind. Probes alternate between old and unsent requests, so
  that a few that are stuck for reasons of their own cannot block the lane.
- **Writes slide.** At most 1,024 writes of a lane start after its oldest running one. A limit on their number would not do: one refused write could still be passed without end.
  This bounds one client. Several clients need more: see [below](#a-hot-key-with-ten-clients).
- **Cost.** A request counts once, and once more for each 16 KiB. A read is expected to return the mean of the last 256, and before the first reply all that it may.
  Chunks have windows of their own ([byte-budgets.md](byte-budgets.md)).

### How fast a backlog drains

| Option | Verdict |
|---|---|
| Always fill the window | Drains at 100%, but new requests wait the window's 50 ms for as long. That was the first design of overload.md. |
| Probe for throughput, as BBR does | Not built. With many clients, each gains by taking from the others, so all end at the full window. |
| Take the latency as normal when the backlog's window is at its floor | Not built. Noise ratchets it upwards, and so do other clients' backlogs. |
| A floor for the backlog's *window*: its share of the spare rate times the latency | In the model, p99 was 17 to 29 ms from 2 s after the overload, against 4 ms normally. The latency that it causes enlarges it, so the queue shrank by only 8% an interval. |
| A floor for its *rate*: 87% of what new requests leave | Chosen: p99 is within 8 ms in the model, and the drain is over 80%. |

The floor needs the capacity, which only an overload shows. So a backlog is paced only after it has grown for a second, and only while the load is clearly below that capacity: if it is
not, the cluster was slow and not overloaded. All other backlogs, such as that of an outage, get the whole window behind new requests.

## Wrong guesses

- **"A lease can be fixed when it starts."** On a link that drops packets, those that began before the congestion ended early, and their requests were sent again to all voters. The
  lease is now extended at its end while latency is high.
- **"Then every slow request may keep its slot."** Two nodes died on a loaded machine, the window shrank, and requests for the 6% of unavailable groups filled it: *all* requests stalled
  for 4.8 s. Commit 0244dab stalled for 5.3 s in the same run. Only a request that nothing has refused is extended now, and a lane without a quorum stalls at once.
- **"Oldest first is fair."** An interrupted write waited behind an older backlog, and was the one unknown outcome of a run. Requests that were sent go first now.
- **"Hedges only add load during congestion."** Without them the limited link completed 3,900 to 4,400 a second, and with them 4,400 to 4,600. They probably go around connections that wait for a retransmission.
- **"If latency does not follow the window, it can become normal within a second."** That cut the recovery from a permanent 100 ms from minutes to seconds with one client. With 8 clients in the model, each took the
  others' queue for normal, and requests were in flight for a second. Reverted.

## Several clients in a long overload

The ported test of a sustained overload ran for 60 s instead of 300 s. At the old length it fails with 8 clients. The model's cluster serves 2,000 requests a second, so each
window is tiny, and each client takes the others' queue for normal latency. The windows then grow together. One client stays at 70 ms.

| While a client has a backlog, its normal latency may rise | Longest time in flight after 40 s | 160 s | 320 s | 600 s |
|---|---|---|---|---|
| At a window of up to 128, and while latency does not follow the window (the first rule) | 225 ms | 1.1 s | 4.8 s | 1.7 s, after 10 s |
| At a window of up to 128 (the rule of 0244dab) | 225 ms | 1.2 s | 3.1 s | 4.1 s |
| The first rule, up to 400 ms | 225 ms | 1.1 s | 1.9 s | 2.5 s |
| The first rule, up to 150 ms | 225 ms | 439 ms | 495 ms | 438 ms |
| The first rule, while latency is at most 200 ms | 214 ms | 222 ms | 223 ms | 223 ms |

The first rule kept 99% of the throughput in 14 of 15 periods of 40 s, and 85% in one. The last row removes the defect, but by Little's law a busy client whose latency rises to 300 ms for
good would stay at about 40 requests in flight. 

No rule that sees only one client can do both, since the others' queue and a slower network look the same. BBR has that problem, and its flows drain the queue together.
Clients now do so by the wall clock: every 2 s a congested one sends only 8 requests for as long as it believes that requests queue. What remains of the latency is
added to the normal one, and each drain replaces the last one's result, so nothing accumulates. The nodes idle for at most one normal latency.

| In the model | The first rule | Drains |
|---|---|---|
| 8 clients, longest time in flight during 300 s of overload | Seconds | Under 300 ms, with 99% of the throughput |
| The same with clocks that are 250 ms apart | | 885 ms, since at most 300 ms are added |
| Latency rises from 4 to 100 ms for good: no backlog after | Over a minute | Under 15 s |

The first version believed every drain. One that was a little too short left a queue, which became normal: 243 ms in flight where the test allows 200. A drain that removes
over half of the delay now adds nothing. The price: a latency that rises by more than 350 ms for good leaves a busy client with a small window until its backlog is gone.

## A hot key with ten clients

`hot-key.json` had no unknown outcome, but the same load with half reads and 10 clients had 131 to 235 in a run. A trace of each failed write showed three causes.

| Cause | Change |
|---|---|
| A refused write lost its lease, and then waited 1.5 s for a window that had shrunk, or for credit | Refused writes pass the window. A reply pays for the next message. |
| Ten full lanes are 40 MB, and a primary takes 8. Retries competed equally with new writes, and were refused again and again. | A write that is older than all uncommitted entries has twice the room. A refusal halves the lane's span. |
| At 20,000 writes a second, 16,384 results are 0.8 s | A group keeps 10 s of results, up to 131,072 |

The first change and the primary's extra room left 9 and 11 unknown outcomes, in runs with several false takeovers on a loaded machine. With all of them there were none. I first let *every* suspended write pass the
window, and the test of a congested link counted 1,536 resends where it allows 282: only a refusal shows that nothing of a write is still in the network.

The price is throughput. On an idle machine, three alternating runs completed 59,000, 65,000 and 55,000 requests a second without a failure, against 78,000, 80,000 and 75,000 with 229, 106 and 8 unknown outcomes.
Groups also had 70 to 103 false takeovers against 18 to 45, and one run a false down mark. The changes were not measured apart. The larger table of results, which a takeover indexes and a catch-up sends at once, is the first suspect.

On a loaded machine, one run before and one after these two sections: the longest wait of `outage-backlog` at 8,000 a second, whose last groups are down for 15 s, fell from 21.3 to 17.6 s.
`saturated-link` completed 6,200 and 6,690 a second during its overload, and its p99 wait of 17.2 and 13.6 s shows a drain at about the whole spare rate.

## Results

One machine with 32 cores and a load average of 100 to 180 from other work, one run each unless stated. Only large differences mean anything.

| Workload | Commit 0244dab | Now |
|---|---|---|
| `outage-backlog`, 10,000 a second: longest wait, for outages of 12 and 15 s | 39.7 s | 16.1 s |
| `unavailable-groups`, 5,000 a second: longest wait after the groups returned | 14.9 s | 1.5, 1.9 s |
| The same, p99 of the other groups' reads: normally, and during the outage | | 16.1, 13.3 ms |
| `hot-key`: unknown outcomes | 209 | 0 |
| 10 s at twice the closed loop's rate on 2 cores: longest wait | 30 s | 27 s |
| 4,000 gets of 1 MiB at once on a link of 2 Gbit/s | Most time out | 233 MB/s, 1.07 times the bytes, no failure |
| Objects of 4 KiB to 3 MB, 5 s at 5 times the closed loop's rate: completed meanwhile; longest wait | 79%; 41 s (with takeovers) | 126%; 8.9 s |
| 12 nodes and 16 clients on a loopback that drops above 100 Mbit/s: completed a second during the overload | 5,222, 5,207 | 4,605, 4,391 |

The last row is not due to admission. With takeovers and the old limiters it was 4,445 and 4,597, and each run had about 300 false takeovers.

The price of the faster drain is latency meanwhile. At over 90% of its capacity a real cluster is slower than the model: p99 was within twice the normal one 1 s after one overload, and only after the backlog had
gone, 21 s, in another, which also had a node failure. A fault-free run through S3 varied by a factor of 10 on this machine, so the other groups' p99 could not be judged there.

## Figures of commit 7a9cd95

With 1 ms one-way delay and 8 ms syncs, before the drains and the damping of the [trigger](takeover-trigger.md#overload-again).
After all nodes were down for 12 to 15 s (`workloads/outage-backlog.json`, 10,000 requests a second), the longest wait was 16 s.
On a loopback that drops packets above 100 Mbit/s, 16 clients complete 4,400 to 4,600 requests a second, about two thirds of the closed-loop rate, during 10 s at 200% of it
(the load of `workloads/saturated-link.json`). No request fails, but each run has about 300 false takeovers.
