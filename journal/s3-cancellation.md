# Gateway: cancellation, one timeout, and slots for waiting requests

## The problem

With 2.7% of the groups unavailable and clients that give up after 2 s, each abandoned request kept its connection for the native timeout of 50 s. Once 4,096 had
piled up, every request got 503. The metrics counted 1,615 of 106,599 refusals, because the connection layer answered most of them without the S3 service. A PUT took 100 s,
because each step had a timeout of its own: it waited for the bucket lookup in flight, and then for the next one.

## How a request is cancelled

| Option | Verdict |
|---|---|
| Destroy the request's coroutines | Native callbacks, shared lookups and concurrent subtasks all point into their frames. |
| A token as a parameter | Every function of the gateway and every method of the public `Client` would gain one. |
| Let the gateway stop waiting, and leave the native request running | It goes on retrying for 50 s, and a write that was never sent would be reported as unknown. |
| A scope that a task inherits from the task that awaits it, and a native request from the thread | Chosen. No handler changed. |

A cancelled scope makes the current native request fail, and every later one. The client reports a write as unknown only if it was sent. So cancellation adds no new state:
it is a native failure at one step, followed by a crash of that request alone, and the handlers had to survive both already. Work that several requests share, such as
a bucket lookup or the copies of a bucket's record, runs in detached tasks, which have no scope. Only the wait for it is cancelled.

The S3 simulator cancels up to 30% of the requests at a random step, and checks the answer that the request then gives. That is stricter than a disconnect needs, but a timeout
delivers that answer. 6,000 seeds passed at the first attempt. The planted bug `s3_cancelled_read_is_absent` is caught by 20 of 147 seeds.

## When

The server already visited each connection every 250 ms, so that visit does all three jobs, and a request costs no timer.

- **Disconnect.** A close cannot be told from a client that only shuts down its sending side and still reads. Cancelling at once, as nginx does, would break such clients, and would
  also interrupt fast writes for no gain. So a request is cancelled only after half a second without a transfer on its socket.
- **Timeout.** A fixed deadline would end a copy of 5 GiB or a slow upload. The 50 s therefore count from the last bytes that moved, on the socket or between gateway and nodes.
- **Slots.** Cancellation alone does not help clients that wait: 2.7% of 5,000 requests a second for 50 s are 6,750 connections. A request that has waited half a second
  leaves the limit of connections and counts against a second one of the same size, past which it fails. Evicting the oldest waiter instead would need a list across threads.

## Result

`kaskade bench workloads/unavailable-groups.json` at 1,500 requests a second on a quiet machine, p99 in ms of the groups that stay available:

| Interface | Unavailable groups of 256 | Reads before, during the 30 s | Writes before, during |
|---|---|---|---|
| S3 | 11 | 10.2, 9.3 | 25.5, 26.4 |
| S3 | 16 | 10.2, 9.2 | 25.7, 26.5 |
| S3 | 19 | 10.2, 9.2 | 25.5, 26.5 |
| Native | 11 | 2.9, 3.0 | 20.2, 21.1 |

One earlier run on a loaded machine had shown 1.3 times the normal p99, which was noise. In the 9 outages of `two-nodes-down` through S3,
one of which takes the bucket's record, reads had at most 1.01 times the normal p99, and writes 1.08.

## Not covered

- A client that closes while its body still fills the socket's buffers is not noticed before the timeout, since its FIN waits behind those bytes.
- The nodes hold a request for at most a second, so they need no message. Staged bytes of a cancelled upload stay until they expire.
- The native listing that ListBuckets starts beside the index is detached, and runs to its own end.
