# Fair queueing by access key

## The problem

1,500 connections of one access key raised another key's median get from 0.4 to 23 ms. A saturated thread handles every ready connection in each batch of its event loop, and a get needs about five batches:
its arrival, the nodes' replies, and three resumptions. So each connection gets an equal share, and everybody's latency is that of the longest queue.

**The limit** is the idle latency plus five times the work that one batch admits.

## Options

| Option | Verdict |
|---|---|
| A rate limit for each key | Not built. It needs a number from the operator, and wastes an idle gateway. |
| A limit on each key's running requests | Not built. The right number follows the nodes' latency, and requests for one unavailable group would fill it. |
| Queue connections before their request is read | Not built. Only the previous request would name the key, so new connections would evade it. |
| Deficit round robin after authentication, with one round for each batch | Chosen. Batches stay short, and a key below its share is never suspended. Parsing comes before the queue, but a connection sends its next request only after a response. |

- **Payloads** pass the queue chunk by chunk, at 64 KiB for one request. Cached ones are a flow of their own, so the readers of a viral clip do not delay the same key's other downloads.
- **One key alone** is not limited in requests, since long batches share system calls.
- **A put** must reach the [sequencer](s3-put-order.md) without a wait, or a later put on another thread could overtake it unseen. So a request with a body takes its turn when it reads that.
- **16 requests a round.** A busy client [paces its batches](batching.md) at up to 0.5 ms, so 8 could limit a thread to 16,000 requests a second. That is computed, not measured.

## Results

Gets of 4 KiB, alternating runs on a machine with a load average of 80 to 200. There a request cost the gateway about 100 µs, a quarter of it for waking the generator's threads, so five batches are 8 ms.

| The other key's median, and the heavy key's rate | Before | After |
|---|---|---|
| 1 thread, 400 connections (idle: 0.5 to 0.9 ms) | 35.5, 37.3, 33.2 ms; 10,100, 9,600, 11,200 a second | 8.4, 8.3, 8.5 ms; 9,400, 9,500, 9,300 a second |
| 4 threads, 1,500 connections (idle: 0.8 ms) | 28.5, 29.8, 28.0 ms; 36,000, 30,600, 36,600 a second | 7.5, 9.3, 8.4 ms; 32,800, 25,900, 30,700 a second |

The delay no longer grows with the connections, but it is still ten times the idle latency, and the heavy key loses up to 17%. Fewer resumptions for each get would lower it in proportion.
If the nodes are the limit, the thread's batches are short anyway, and all keys wait in the same queues there.

**Wrong measurement:** my first runs showed no delay beside large objects. The generator filled a buffer for each connection, and started when the probe had nearly ended. Both now start at a given time.
