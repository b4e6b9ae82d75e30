# Why a gateway turned a lag of 12 ms into 528

## Problem

In [the whole job](where-time-goes.md#the-whole-job), one or two of seven gateways at a time had a read p99 of about 500 ms, and the others 60. One machine did not reproduce that.

## Finding it

The same load ran on 12 racks of 4 cores and 7 gateway machines of 8. Each machine recorded its own pauses, by a real-time thread on each core that wakes every 4 ms. Each gateway's metrics were read four times a second.

| Guess | Measurement | Verdict |
|---|---|---|
| The hosts' pauses | The two slow gateways (p99 383 and 831 ms) had none over 28 ms. A fast one (65 ms) had four times as much paused time. | Wrong |
| New connections | Each slow gateway had one episode, in which its connections rose from 1,200 or fewer to the generator's 4,000, and it served a tenth of its rate | A symptom that feeds itself: a client opens a connection for each request that is late |
| Memory that the virtual machine has never used | Such a page costs 10 to 15 µs, and a reused one 1.5. A second run on the same machines had no episode. With the used pages held by another process, 4 of 7 gateways had one again. | The trigger, and why a machine that runs tests all day does not show it |
| glibc grows a heap by one `mprotect` for each page | `top_pad` changed nothing: 700 and 745 ms | Wrong, since the gateway uses jemalloc |
| jemalloc without `retain` | In an episode each of the 4 threads ran 40% of the time. The profile showed `mmap` in the lock of the address space, and `munmap` waiting for the other cores. 3,700 new connections made 5,600 calls of `mmap` for 4 to 28 KiB. | The cause |

So a short delay brings more connections and requests. Their memory is mapped a slab at a time, under a lock that the page faults of all threads contend for. On a host whose cores are shared, each hand-over of that lock and each TLB shootdown waits for a core that is not running. That delays the next requests.

## Options

| Option | Result |
|---|---|
| `retain`, always | Ends the episodes. But under `ulimit -v 700000` the gateway mapped 698 MB, against 570 MB without it, since each arena keeps its peak. |
| `retain`, unless the process starts with a limit of its address space (chosen) | The same gain, and such a gateway behaves as before. Its peak resident size was 255 and 283 MB, against 258 and 270. |

## Result

Read p99 of the slowest gateway, in ms, in runs of 25 s on unused memory. No run had a violation or a failed request.

| | Runs |
|---|---|
| Only this option changed, on the two noisiest hosts: without `retain` | 449, 434, 700, 766; 578, 438, 745, 453 |
| With it | 69; 56 |
| Alternating, release 0.3.0 | 471, 1,008, 135 |
| With this and the client's single window | 105, 82, 94 |

The median gateway had 65, 74 and 58 ms before, and 48, 57 and 58 afterwards. `test_heap_is_retained_unless_the_address_space_is_limited` checks the choice.
