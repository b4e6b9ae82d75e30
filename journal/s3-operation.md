# Readiness, the access log and `locate`

## What "ready" means

Every unsigned request got 403, whether the gateway served or reached no node, so a load balancer could not tell.

| Test | Result |
|---|---|
| The process accepts connections | True of a gateway that is cut off from the cluster |
| It has a session with a monitor, or a recent map | Gateways serve with all monitors down, and would all be taken out |
| Recent requests have succeeded | A gateway that was taken out gets no requests, and never returns |
| It can read one fixed key | One unavailable group takes out every gateway, although the other groups serve |
| It can read any of 9 fixed keys | True of a gateway that reaches a ninth of the groups |
| It can read 5 of 9 fixed keys (chosen) | With a tenth of the groups unavailable, the chance that the sample fails is 0.09% |

A probe ends with the fifth answer, so it takes one round trip when ready. Its timeout of 2 s outlasts a failover. The
endpoint is unsigned, so requests share the running probe and its result for 250 ms: a thread sends at most 36 reads a
second. `_ready` is no valid bucket name. It is a valid key, so a virtual host keeps its object.

## The access log

A write to a file can block for seconds, and a request's thread also runs its connections to the nodes. The process log
already had a bounded queue and a thread; that became `BackgroundWriter`, with two changes. It wakes its thread only for the
first line of a batch, and the access log lets a batch gather for 20 ms, since a wake-up for each request would cost more than formatting
the line. It also counts the lines of a failed write.

A full queue drops lines. Blocking would make the log complete, and a full disk an outage.

The line is written when the response starts, because a download may last for hours and a change is done by then. The price is that
`response_bytes` is what was offered, not what was received. A batch delete lists its keys: "who deleted this clip" is the question that the log exists for.

## `locate s3://`

The native key contains the bucket's random ID, so the command needs a read. It asks for all 9 records and takes the first,
because it is used when some group is slow or down.

## What direct serving costs a plain request

This covers scopes, public reads, CORS, the order of puts and the log together. Gateways of each kind ran at the same time on one cluster of 3 nodes, with one
thread and 16 connections of `s3_load_benchmark` each, for 25 rounds of 2 s with 4 KiB objects. The machine was overloaded, so the figures are medians of each round's ratio of gateway CPU a
request to that of release 0.2.0. Builds without the change were up to 3% from 1.

| Gateway | PUT | GET |
|---|---|---|
| Release 0.2.0, range of the rounds | 68 to 121 us | 44 to 57 us |
| As first written | 1.048 | 1.042 |
| That without kernel timestamps (12 rounds) | 1.035 | 0.994 |
| After removing allocations and run-time format strings from the same path | 1.019 | 1.000 |
| That with `--access-log` | 1.049 | 1.073 |

I had expected the timestamps to be free, and callgrind, which counted 1 to 2% more instructions, does not see the kernel. The log costs 3 to 4 us, which is over 3% of
the gateway's CPU, and 1 to 3% of that of all servers in `docs/performance.md`.

## A cheaper log

Ratios between two gateways on a loaded machine cannot resolve 3%. So I sampled one gateway with `perf record --call-graph dwarf` under the same load, and took the share of its samples that were in
`AccessLog::Append` or on the log's thread. Old and new ran alternately, three times for each method, with the log on ext4.

| | `Append` | The log's thread | Together |
|---|---|---|---|
| Before | 1.7 to 2.4% | 0.9 to 1.5% | 2.9 to 4.0% |
| After | 1.0 to 1.3% | 0.2 to 0.4% | 1.3 to 1.5% |

The thread's cost was its wake-ups, not its bytes: a batch now gathers for 100 ms, which is also what a crash loses. In `Append`, the queue grew from nothing for each batch, and a line
took two allocations. The writer now swaps two buffers, and a line is built on the stack. I did not measure those two apart.
