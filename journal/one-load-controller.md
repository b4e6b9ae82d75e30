# Client: one load controller

This replaces the pacing of [admission.md](admission.md) and the rule of [load-shedding.md](load-shedding.md). Leases, lanes and drains stay.

## The problem

On real machines one client at a time had a read p99 of 6 to 30 s, while the others had 100 ms ([where-time-goes.md](where-time-goes.md)). Independent model testers reproduced four symptoms on one machine.

| Symptom | Cause |
|---|---|
| A paused client's p99 was 15 to 31 times an ideal queue's | The window took its own pauses for the cluster's latency |
| A backlog waited 3.4 to 3.6 times the ideal, beside idle nodes | The pacing kept the rate below its estimate of the capacity, and so froze that |
| Shedding failed up to 58,119 requests that 0.2.0 served | It began after 3 s of a busy thread, whatever the timeout left |
| [Gets timed out behind refused puts](bugs/gets-wait-behind-refused-puts.md) | Their 4 s of retries counted as latency |

## The design

`RequestWindow` computes one limit by Little's law, and the longest queue that the thread can serve within the timeout. `LoadShedder`, the backlog's window, its pacer and the estimate of the capacity are gone.

- **The signal is a lower bound.** A sample omits the client's pauses that may have held up the request or its reply. Requests that met a failover or full disks give none. The normal latency is an upper bound, and includes the pauses.
- **Any queued request fills the window.** The order decides only who waits: in order of arrival for 1 s, and then half of the window for the oldest and half for the newest. Reads, puts and deletes each get an eighth first.
- **Shedding** needs a saturated thread, and a queue longer than what it completes in one timeout.
- A learned row advances the operations of its group, and those without a lane. Before, it visited all. I did not measure that apart.

The model below is `AdmissionModelTest`: a FIFO server and a fixed delay, beside an ideal client without a window that gets the same arrivals and pauses. Real runs had 4 cores of a machine with a load average of 50 to 400, unless stated.

### Which pauses are the client's own

| Option | Result |
|---|---|
| None | In the model's 54 cases below, with everything else as chosen: up to 13.2 times the ideal |
| Those of `LagMeter`, which expects recurring ones | 18, 23 and 3.1 times, in the testers' runs |
| All | 1.2, 1.1, 1.1 times. I landed this, and it was wrong: see the next paragraph. |
| All, but at most 0.4 s of a sample or an interval | 688 a second on the lossy link, against 3,313 before and 3,206 without any exclusion |
| Those before the request left, and those since the sockets were last read | Chosen: 1.1, 0.9, 1.1 times, and the lossy link is as before |

**Wrong guess:** "time in which the client does not run says nothing about the cluster". A reply that is absent after a pause has really taken that long. With 16 clients that waited for a core 80% of the time, on a loopback that drops above 100 Mbit/s, a client
noticed the congestion after 2.6 s. By then it had thousands of requests in the link, which completed 548 to 793 a second where the old client completed 2,739 to 2,846. No model test and no workload with `limit-link` showed it.

### The order of the queue

One client in the model. Overloads of 1.3 to 5 times the capacity, for 2 to 10 s, then the base load. The figure is the longest wait over the ideal queue's.

| The oldest get | Base load 20% | 40% | 60% | 80% | New requests 2 to 4 s later, p99 |
|---|---|---|---|---|---|
| Everything | 1.0 | 1.0 | 1.0 | 1.0 | 0.4 s, up to the whole backlog |
| Half (chosen) | 1.25 to 1.4 | 1.7 | 2.0 | 2.0 | 65 to 96 ms, of those that complete by then |
| A quarter, as before | 1.3 to 2.0 | 1.7 to 1.9 | 2.5 to 2.6 | 3.9 to 4.0 | 56 to 99 ms, likewise |

No order gives both. With half, the slowest request stays within twice its limit, and new requests pass while they need at most half of the capacity. **So 1.5 times the ideal is missed after an overload, above a base load of a third.**
With 8 clients, whose windows differ for seconds, the ratios are 1.3 to 2.9.

### Pacing

| Option | Verdict |
|---|---|
| Probe the capacity while the pacing is the limit (the testers' prototype) | 1.4 times the ideal, with a fourth piece of state. Simpler probes failed the model tests. |
| A smaller target delay while only the backlog waits | Not built. A stale or noisy normal latency then starves the backlog, which was the defect. |
| None | Chosen: 1.2 times in two runs. |

**The price:** while a backlog drains, new requests wait the window's 50 ms. In the model their median rose from 4 to 55 ms, so its test of them is weaker than before. On real processes their p99 rose from 4 or 5 times the normal one to 16 times or more: see the results.

### Other wrong guesses

- **"A drain's result can be believed."** One that met a stall of 300 ms made half of 8 clients add 50 ms to their normal latency, and take 7 times the others' windows. New requests of those waited 8.8 s. It now takes two drains in a row.
- **"The window's state can wait for the next sample."** A client that was congested when an outage began extended its leases for 4.8 s each, and stalled no lane. 0.8 s without a sample now ends the congestion.
- **"A paused client hedges and suspects everything afterwards."** With 48 nodes and pauses of 80 ms for 20% of the time, runs had 0 to 2 takeovers. Hedges and suspicion stay on the wall clock. I did not try over 256 nodes, where one batch cannot read all sockets.

## Results

Pauses that I had not tuned to. In the model: round trips of 2, 10 and 40 ms, mean pauses of 10, 60 and 300 ms for 30, 60 and 85% of the time, at 30 and 70% of the remaining capacity. Of these 54 cases, 49 have the ideal's longest wait, and the worst has 1.38 times that.
Real processes, paused half of the time for 100 ms on average, at 60% of the remaining capacity: a read p99 of 0.66 and 0.86 times that of a queue that serves nothing during pauses.
With nodes that pause 30% of the time, the read p99 was 236 and 1,262 ms before, and 250 and 240 with the first version.

Old and new alternately. Rows with * are of the version that excluded all pauses. No run had a violation.

| Workload | Before | After |
|---|---|---|
| `overload`, nodes on one core, 14,000 a second and 10 s of 70,000: completed meanwhile, thousands a second | 44, 53, 43 | 35, 54, 50 |
| The same: longest wait, s | 23.4, 13.6, 21.2 | 26.5, 8.8, 11.4 |
| The same: p99 of new reads 3 to 6 s later, ms; normally 6 to 10 | 22, 35, 36 | 13,223 in the first run, whose closed loop had only 28,000 a second; 104, 237 |
| `saturated-link`*: completed a second during the overload | 6,625; 7,213; 7,079 | 7,535; 8,194; 7,758 |
| The same: longest wait; time until normal, s | 15.2, 12.4, 13.3; 16, 12, 13 | 10.9, 9.5, 10.0; 11, 16, 18 |
| `outage-backlog`*: longest wait, s | 15.9, 16.0, 16.2 | 15.9, 17.4, 15.6 |
| `unavailable-groups`*: the other groups' read p99, ms; their groups resume after, ms | 9, 12, 12; 357, 304, 396 | 21, 17, 16; 547, 386, 403 |
| Failed requests and false down marks in these four workloads | 0 | 0 |
| The lossy link, two runs at once: completed a second during the overload | 1,935; 1,522 | 2,302 and 1,563; 2,077 |
| 350,000 a second for 6 s on one client's core, with a timeout of 2 s: completed, thousands a second; failed, thousands | 223, 234, 188; 632, 360, 759 | 307, 199, 219; 0, 544, 466 |
| The same with a timeout of 60 s, where none failed | 226, 268, 297 | 332, 321, 198 |

On an idle machine with 32 cores, in closed loops, with the gateway's changes below*:

| Thousands a second; CPU time for each, µs | Before | After |
|---|---|---|
| `peak-mix`; clients | 533, 643, 664; 13.7, 12.3, 11.9 | 625, 655, 676; 12.6, 12.1, 11.7 |
| The same with one client | 170, 157, 177; 6.1, 6.5, 5.8 | 159, 167, 159; 6.4, 6.2, 6.4 |
| 4 KiB through S3; gateway | 72, 69, 73; 103, 108, 103 | 71, 70, 73; 105, 107, 102 |
| 4 MiB through S3; gateway | 1.73, 2.16, 2.21; 3,138, 3,281, 3,110 | 2.20, 2.14, 2.41; 3,107, 3,069, 3,020 |
| 4 MiB; clients | 1.91, 1.92, 2.15; 1,471, 1,498, 1,304 | 2.04, 1.98, 2.21; 1,387, 1,445, 1,272 |
| DeleteObjects of 1,000 keys, ms | 38.5, 38.8, 37.3 | 37.4, 36.1, 34.0 |

The single saturated client had a read p99 of 38, 27 and 33 ms before, and 51, 43 and 50 after. I have not found why.

## Gateways

On real machines a generator's lag p99 of 12 ms came with a read p99 of 528 ms. I stopped single threads of a gateway with `ptrace`, at any instruction and so also under a lock: each 15% of the time, for 60 ms on average.
It had 4 threads, 4,000 requests a second and two round trips of 10 ms. The pauses of a request's own thread alone give a p99 of 175 to 233 ms.

| Suspect | Read p99 in ms, for each seed | Verdict |
|---|---|---|
| The old controller | 182, 203; new 169, 197. With clips: 163, 171; new 146, 187 | No share at this load |
| Shared version checks, Zipf 0.8 | 169, 197; without the cache 138, 188. With clips: 146, 187; 133, 145 | 5 to 22% |
| The same, Zipf 1.2 | 270, 309; without the cache 160, 153 | 40 to 50% |
| Shared connections | 319, 389. With clips: 334, 279 | Twice the p99, but they are off by default. Requests then need the pool's threads too. |
| Their mutex | Clips, which take it for each chunk, are no slower than thumbnails | No share that I could show. Unchanged. |

A thread may now repeat a version check of another thread that has taken twice the usual time, and the result serves all earlier readers. That needs no timer, and at most one check for each thread.
At Zipf 1.2 the p99 fell from 222, 243 and 252 ms to 164, 210 and 219, and the p90 from 65, 63 and 77 to 42, 48 and 53.

Two threads that are a third busy and paused 30% of the time had 1.2 to 2.2 times the ideal p99 with every version. Once, probably while other work took their cores, they reproduced the real figures: a lag of 8 ms came with a p99 of 2,228 ms, 1,499 with the new controller,
and 676 without the cache too. So my best explanation is a thread near saturation, which works off each pause slowly while its clients open thousands of connections. **It is not confirmed on real machines.**
