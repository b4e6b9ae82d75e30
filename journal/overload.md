# Overload: queue in the client, newest first

[admission.md](admission.md) describes the policy that has since replaced these limiters.

## The problem

An open loop at twice saturation for 10 s (24 nodes on 4 cores) completed 114,000 operations a second where a closed loop completed 149,000. Its
median wait was 7 s, and writes to the hottest key *failed* as "outcome unknown": they had been in flight for so long that the group had dropped
16,384 newer results. Nothing bounded the requests in flight, so the queue was in the nodes' sockets, where retries add to it.

## First design: options

- **Refuse requests when a window is full.** Latency recovers at once, but a burst turns into errors that the caller must retry.
- **A FIFO queue in the client.** No failures, but every new request waits behind the whole backlog. After 10 s at twice saturation that is another
  17 s at 40% load.
- **A window for each node or group.** It isolates a dead group, but the total in flight then grows with the cluster.
- **One window, newest first, and a small second window for the backlog.** Chosen. A request counts against its window for at most 0.8 s, so
  requests to an unavailable group cannot block the others. A queued request has no timestamp yet, so it cannot become stale.

Only the last was built.

## First design: result

12 nodes on 2 cores, the generator on 5 other cores, 1 ms and 8 ms injected, 40% of saturation with 10 s at 200%. Two machines, one run each:

| | Machine 1 | Machine 2 |
|---|---|---|
| Closed loop, operations a second | 35,800 | 30,000 |
| Completed during the overload | 34,600 | 29,900 |
| Failed requests, false down marks | 0, 0 | 0, 0 |
| Read p99 of new requests, normally | 9 ms | 9 ms |
| 2 s after the overload | 46 ms | 2,654 ms |
| 6 s after | 44 ms | 58 ms |
| Within twice the normal p99 after | 12 s | 14 s |

The target was 5 s, and is missed: while the backlog drains, its 192 requests for each client keep the nodes saturated. A smaller backlog window
would lower that wait, but on a cluster 4 times as fast the backlog would then outlive its 60 s deadline.

**A backlog window that follows the latency** was built and reverted (the commit "Size the backlog's window by the measured read latency"). It shrank
while the reads' 75th percentile was over 1.5 times its minimum. On three machines, latency was normal again after 6, 10 and 15 s, but throughput during
the overload fell to 75 to 97% of saturation, and the longest waits grew from 19 to 23 s to at least 29 to 45 s, close to the deadline.

The first measurement of the new queue showed no gain. Its generator shared the 4 cores of the nodes, and lagged by seconds itself.

## Second design: the backlog is background traffic

The first attempt had asked one window to do two jobs. There are three requirements, and each now has its own rule:

| Requirement | Rule |
|---|---|
| The cluster is saturated, but nothing waits long enough to be resent | The total window is the completion rate times (normal latency + 50 ms), plus 32 |
| New requests are fast once the overload ends | The backlog's window shrinks while the mean latency is over 1.3 times normal, as LEDBAT's does |
| Nothing times out that could finish | The backlog gets at least the rate that starts each request before the last sixth of its timeout |

The price cannot be avoided: work that is left for spare capacity waits longer. The oldest requests now wait 27 to 45 s instead of about 20.

Steps, each found by a run:

- **A closed loop starved some requests.** With 4,096 in flight and a smaller window, the surplus sat in the backlog for up to 3.8 s. While new requests alone
  fill the window, protecting their latency is pointless, so the backlog then gets a quarter of it. The longest wait fell to 1.4 s.
- **The oldest deadline alone overstated the required rate**, on paper by a quarter. The rate is now the maximum over 16 slices of the queue.
- **A stall of 100 ms put new requests behind the whole backlog**, so single seconds had a p99 of 16 to 25 s. Requests now count as new for 1 s.
- **At 1.5 times the normal mean**, the read p99 was 1.5 to 3 times normal while the backlog drained. The factor is now 1.3.
- Sorting the backlog by group would make it cheaper to serve. It was not built: on separate machines it would aim the whole window at one node.

### Result

12 nodes on 2 cores, 4 KB objects, the two programs alternately, each at rates derived from its own closed loop of 5 s just before. The machine's speed drifted by
a third within minutes. In the first three runs of each, the generator had 2 clients on 2 cores beside another benchmark; in the fourth it had 4 clients on 6 idle
cores. A star marks a run that is void because the generator lagged by over 10 ms. No request failed.

| | Fixed windows | Second design |
|---|---|---|
| Closed loop, thousands a second | 74, 66, 65, 62 | 72, 61, 78, 74 |
| Completed during the overload | 62, 64, 77, 48 | 76, 99, 65, 62 |
| Normal again after, s | 3, 3*, 1, not within 21 | 2*, 1*, 2*, 2 |
| Longest wait, s | 25, 23, 21, 22 | 33, 21, 31, 33 |
| False down marks | 0, 0, 0, 0 | 1, 0, 0, 0 |

With only 2 clients, the fixed windows are small enough, and meet the target too. Their problem grows with the number of clients: one earlier run with 4, in which
the machine slowed down, had 688,883 failed requests and 3 false down marks. In the fourth run of the new design, the read p99 of each later second was 10 to 21 ms,
against 10 to 15 ms before the overload. If the backlog cannot meet its deadlines in the spare capacity, latency stays high until it is gone: an early version completed
42,000 a second after a closed loop of 54,000, and was not normal within 26 s.

The false down mark was a node that left a probe unanswered for 155 ms, with a timeout of about 152. The earlier base timeout would have allowed 10 ms more.

## A network that drops packets

The collapse of `scale.md` reproduces on one machine. 12 nodes and 16 clients run in a network namespace whose loopback has
`tc qdisc add dev lo root tbf rate 100mbit burst 64k limit 250k`, with BBR. With 1 KB objects, a closed loop completes 6,600 operations a second. The
load is 40% of about that, with 10 s at 200%; runs last 20 to 30 s, and the timeout is 60 s.

| Client | Completed a second during the overload | Failed requests | False down marks |
|---|---|---|---|
| Fixed windows | 380 | 109,600 | 4 |
| Windows that follow the latency | 487 | 84,569 | 1 |
| And the four changes below | 4,418 to 5,222 in 5 runs | 636, 1,856, 10,687, 3,445 and 0 | 0, 0, 2, 0 and 2 |
| And no growth of an unused window | 4,608, 4,940 | 0, 0 | 1, 0 |

The guess was that a smaller window would be enough. It changed almost nothing, because the window did not bound the traffic. A request stopped counting
after 0.8 s, and from 0.4 s on it could ask all three voters again and again without any budget. Thousands of old requests thus filled the link by themselves.
The changes, which were not measured apart:

- During congestion, all old requests of a client share 50 repeated messages a second.
- They count against the window for up to 6.4 s.
- One fast interval does not end the congestion. Only the lucky connections deliver in such an interval, so its mean is low.
- Queued requests no longer earn hedges.

A log of each client's window then showed a second overload. While the backlog drained at a low latency, the total window grew back to 4,096, unused. When
the load ended, each client sent up to that many requests at once, and a node's socket held 1 MB of replies for a connection that BBR paced at 5 Mbit/s. Beside a
backlog, the window now grows only while it is used. Read p99 is 9 to 14 ms from 2 or 3 s after the overload, against 3.5 to 4.3 ms before it, so the report does not
call it normal: the backlog has to use the link's rest to meet its deadlines.

Still open: one slow connection can fill a client's small window. Some clients completed under 20 requests a second for several seconds while others completed
900. A window for each node would fix that.

## Congestion that sustained itself

After 3 s of 1.08 million requests a second on a machine that served 850,000, the longest write had waited 2.3 s and the longest read 31 s; in another
run, 1.4 and 6.7 s. Reads of hot keys often need a second message, and old ones shared the 50 a second. When the load had ended they were the only requests
left. Each reported its wait for the limiter as latency, which kept the client congested, and the limiter on.

A request's latency now counts from its last admitted repetition. In a scripted test with 2,000 deferred writes and a cluster that answers at once, 419
were complete after 8 s before the change, and all after it. That the long reads of the real runs had this cause is inferred from the code and this test.
