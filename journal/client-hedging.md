# Client: hedging, retries and truthful outcomes

## Problem

A dead or silent primary must cost a read under 30 ms, before any map change, and a write no more than detection plus
one ordinary write. The obvious tool, a timeout and a retry, fails both ways: a short timeout multiplies the load of an
overloaded cluster, and a long one is the stall.

## Structure

Every request is a level-triggered operation. An event (reply, disconnect, map change, timer) only updates state, and one
`Advance` function sends whatever that state calls for. The alternative, a handler for each event in each phase, was not
built: a read alone has three voters, each unasked, pending, answered, refused or disconnected, under a row that may
change at any time. With `Advance`, the 41 tests on real clusters passed on their first run.

Each operation embeds one timer, in a wheel of 512 slots of 0.5 ms, and a reply's tag holds the operation's slot. A request
therefore costs no heap operation for timers and no hash lookup.

## The hedge delay

1. **Mean plus four deviations**, as TCP does, with samples capped at twice the delay. This was the first version. It is
   wrong for reads, because a primary answers a key with an uncommitted write only after the commit, 12 to 20 ms instead
   of 2. A trace of slow reads on 24 nodes showed a delay of 6 to 7 ms in calm periods, and at its 15 ms limit while a
   resumed node worked off its backlog. On paper, 5% of such replies alone push it to about 12 ms.
2. **Twice the 75th percentile**, tracked by multiplicative steps. With 10% of the replies at 20 ms and the rest at 2 ms it
   settles at 4 ms (`pacing_test.cc`). Kept. Its effect on the stall was not measured by itself.

## The budget

A token bucket alone (a tenth of a hedge for each request) runs dry in a rack loss, exactly when hedges matter. Making every
hedge around a silent node free fails too: with 1,000 nodes and few requests to each, an overload makes all of them look
silent. So hedges are free only while the node is suspect and at most a third of all nodes are. In the unit test, 1,000
reads behind one silent primary are all hedged, and 1,000 reads behind three silent voters of six nodes get about 200 hedges.

A suspect is cleared by any message. The client pings it with a map request instead of risking a real read on it.

## The read stall that hedging could not fix

The benchmark showed a read stall of 106 to 254 ms in a few silent failures, and 20 to 30 ms in the others. The first guess
was the hedge budget. A trace of undecided pairs disproved it:

```
age=85 node=14 position=1.81 committed=false acknowledged=true
age=85 node=24 position=1.73 committed=true
```

The primary had stopped between its two sends. One replica held entry 81, the other did not. The entry might be committed
(the primary may hold it durably too), so the older version is no answer, and it might not be, so the newer is none either.
No pair can decide until the next term, and with 60 affected groups one such group is the p99.

| Option | Verdict |
|---|---|
| Wait for the failover | The read stall equals the write stall. |
| The client writes the entry back, as in ABD | Clients would have to send group messages, which their key must not allow. |
| Replicas always forward to each other | More traffic on every write for a rare case. |
| The replica that is ahead relays its tail when a client reports the split | Chosen. |

The relayed append has the same term and row version, and carries the sender's pending mark, so it equals a delayed append
of the primary. Both replicas then acknowledge the entry, and the existing rule proves it. It costs one more round trip and
one sync. The backoff between repeated questions now doubles only every sixth reply, or it would have added up to 16 ms.

Twelve pauses on 24 nodes with 1 ms delay and 8 ms syncs, on a heavily loaded machine, worst read stall of each pause:

| | The other eleven pauses | The worst pause |
|---|---|---|
| Without the relay | 23 to 32 ms | 254 ms |
| With it | 26 to 31 ms | 38.5 ms |

The split is rare, so one run each is weak evidence of the gain. The cause is certain from the trace.

What remains is inherent: a read of a key with a write in flight waits for that write's commit. The benchmark's probes
write the keys that they read, and all held writes arrive at the new primary at once, so the floor of its read stall is one
write latency and not one hedge delay.

## Pair reads against primary reads

On an otherwise idle 32-core machine. Stalls: 60 nodes, 1,200 groups, 1 ms delay, 8 ms syncs, 3,000 operations a second, two
alternating runs. Throughput: 12 nodes, no injected delay, 8 clients, 4 KB reads with Zipf popularity, three alternating
runs of one second.

| | Pair | Primary |
|---|---|---|
| Read stall p99, crash | 10.3, 10.8 ms | 45.1, 44.9 ms |
| Read stall p99, power loss | 25.8, 24.6 ms | 160, 161 ms |
| Read latency p50 with the delays | 2.3 ms | 4.5 ms |
| Node CPU for each operation in those runs | 191, 191 µs | 239, 249 µs |
| Client CPU in those runs | 81, 81 µs | 67, 68 µs |
| Reads a second | 1.65, 1.64, 1.67 million | 0.82, 0.64, 0.69 million |

The guess was that primary reads, with batched confirmations, would win on throughput. They lose, probably because the
hottest key's primary saturates (their p99 was 16 to 22 ms), while pair reads spread that key. Uniform keys were not
measured. Pair reads cost the client a second message, which shows only at low rates. They are the default.

## Hot groups

A group with over half of an average node's share of a client's reads is read from all three voters. That backfires if the
hot key is also written: replicas then rarely prove its newest entry, so the read escalates, and it even asked for relays.
Now each such miss sends the group's next 64 reads to the primary, and a relay needs a suspect or overdue primary.
Thousands of operations a second, in the throughput set-up above:

| Reads | Before | After |
|---|---|---|
| 95% | 727, 580, 633 | 744, 752, 735 |
| 83% | 451, 374, 455 | 504, 460, 434 |

At 83% the gain is within the noise. Client CPU there is 14 to 16 µs an operation, against 4.8 µs for reads alone, although
the core itself needs only 0.7 to 1.7 µs (`client_core_benchmark`). One client on 6 nodes ran the same mix at 3.2 to 5.4 µs on a
loaded machine, so the likely cause is small batches while 8 clients wait for a saturated node. That was not profiled.

## Truthful outcomes

A write keeps a list of its unanswered attempts and one flag for "interrupted". It reports "not applied" only if the list is
empty and the flag is clear. A refused connection stays on the list, since the transport cannot say whether bytes left; that
is conservative, never wrong. Before it reports a full disk or renews a stale timestamp, the write waits for its attempts in
flight, because their replies decide what it may say.

## Bugs

| Bug | Found by |
|---|---|
| A large put streamed its chunks before its oversized metadata was refused. | Unit test |
| Destroying a finished operation could stop another one while the list of finished ones was being cleared. | Review |
| One full voter could fail an upload whose producer paused for 4 s. | Review |
| Nodes marked down stayed suspects for ever, and used up the free hedges. | Review |
| The split entry above. | Benchmark |
