# Measuring stalls

The stall is the project's main figure, so a generator that flatters it, or that causes it, would mislead every later
decision. All figures here come from a machine that was running other builds and clusters (load average 20 to 100 on 32
cores). They show that the method works, and are not performance results.

## Choices where the definition leaves room

These were decided by reasoning, and are pinned by `tools/bench/report_test.cc`. The alternatives were not measured.

| Question | Choice | What the alternative would do |
|---|---|---|
| A request that spans two faults | The first fault gets its wait until the second; the second gets all of it | By start time, a probe sent 1 ms before a power loss would be charged to the harmless restart before it. By end time, a stall that only the next action ends would vanish from the fault that caused it. |
| A group that was excused | Its wait restarts at the action that ends the outage | Every restart after a double failure would report the outage's length as its stall. |
| A rack: 2,400 groups affected, 300 probed | Quantiles over the probed groups, the maximum over all | At 2 requests a second, an unprobed group usually misses a 100 ms stall, so quantiles over all groups would be far too low. |
| A primary handed back after its probation, when no probes run | One probe when the map arrives | Map to write would measure the gap between arrivals. |
| Which key a probe reads | Of 8 keys written in turn, the one written longest ago | A constant key checks nothing. The key just written always has a write in flight (5 ms interval, 13 ms latency), which no real read pattern has. |
| A failed request | `1e18` ms | `null` already means "does not apply", and would read as success. |
| Time to clean | The first clean poll after an unclean one | Right after a fault the monitors still say clean, which would give 0. |

## A cheap generator that verifies every byte

A payload is 4 KiB blocks, each an 8-byte stamp of (put, block) and a window of a 36 KiB random pool. Making it is a
`memcpy` and checking it a `memcmp`, both from cache. The put's ID is in the object's metadata, so that a head and an
empty object identify their put too. Each client runs its share of the load on its own thread, from callbacks, and
appends 56-byte samples to a deque; all statistics and the history check run afterwards.

In a closed loop on 3 nodes (2 clients, 90,000 operations a second, 4 KiB), the whole `bench` process took 9.9 us an
operation. `perf` put about 12% of the client threads' samples in the generator's own functions, and the rest in the
client library and the kernel. The largest of them, the completion handler (2.7%), read the load's end time from a cache
line that every create wrote. I separated them, and did not measure that change by itself.

Objects over 1 MiB are streamed in 1 MiB chunks, so that making or checking a 64 MiB clip does not hold up the
thumbnails of the same thread. With clips of up to 64 MiB at 2,000 requests a second, the generator's lag was 6.6 ms at
p99 at load average 46.

## What went wrong

- **Sessions.** I started each process with `setsid`, to detach it. With the kernel's autogroup scheduling each session
  gets an equal share, so at 1,000 nodes all generator threads together weighed as much as one node, and lagged. It did
  not show at 100 nodes. Processes now get a process group only.
- **A type name.** The generator's `KeySpace` and the history's `Operation` shared their names with types in other
  modules of the same namespace. Such collisions broke the one-definition rule and crashed restarted nodes.

## Several generators without a common clock

| Option | Verdict |
|---|---|
| Disjoint keys for each generator | Sound with no clock at all, but it never checks one machine's read against another's write, and splits the hottest key into several cooler ones. |
| Trust NTP, plus a margin | A stepped clock, which is one of the faults to test, gives false violations. |
| A ping protocol between generators | Tight bounds, but another port and another key to deploy. |
| Exchange clock readings through the cluster | Chosen. A value cannot be read before it is written, even in a broken store, so the bounds are causal. It also gives the start barrier. |

Each request is widened to the nearest readings that certainly precede and follow it, so no offset or drift is assumed.
`merge_test.cc` uses a clock that runs 10% fast and jumps. The cost: a stale read within a few write latencies of the
write is not detected on generators other than the first, and the margin grows while the group that holds a reading
stalls.
