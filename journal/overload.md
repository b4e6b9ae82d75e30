# Overload: queue in the client, newest first

## The problem

An open loop at twice saturation for 10 s (24 nodes on 4 cores) completed 114,000 operations a second where a closed loop completed 149,000. Its
median wait was 7 s, and writes to the hottest key *failed* as "outcome unknown": they had been in flight for so long that the group had dropped
16,384 newer results. Nothing bounded the requests in flight, so the queue was in the nodes' sockets, where retries add to it.

## Options

- **Refuse requests when a window is full.** Latency recovers at once, but a burst turns into errors that the caller must retry.
- **A FIFO queue in the client.** No failures, but every new request waits behind the whole backlog. After 10 s at twice saturation that is another
  17 s at 40% load.
- **A window for each node or group.** It isolates a dead group, but the total in flight then grows with the cluster.
- **One window, newest first, and a small second window for the backlog.** Chosen. A request counts against its window for at most 0.8 s, so
  requests to an unavailable group cannot block the others. A queued request has no timestamp yet, so it cannot become stale.

Only the last was built.

## Result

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
