# 1,000 nodes on one machine: the cost of a wake-up

## The problem

The first run of 1,000 nodes at 40,000 operations a second saturated a 32-core machine: 615 µs of node CPU for each operation, 440,000
context switches a second, and waits of seconds. A busy node needs about 20 µs. So the work was not the cost; waking up was. Each node gets
80 messages a second, and finds its caches and TLB empty each time. The profile was flat, at 0.2 to 0.4% for nearly every function that runs
at all, which is the signature of one page walk for each.

## What was changed

Figures are from 1,000 nodes at 40,000 operations a second on an otherwise idle machine, single runs, unless stated.

| Change | Node CPU for each operation | Note |
|---|---|---|
| Start | 615, 631 µs | Generator lag p99 2.4 s in a 12 s run |
| Commit notices after 3 s instead of 100 ms, and only from the sweep; group health cached; no scheduler autogroups | 512 µs | Not measured apart. Lag 0.6 s. |
| Client-side injected delay, fewer allocations for each batch, a separate non-PIE program with its code on a huge page | 300 to 353 µs | Not measured apart at this size. Lag 0.8 ms. |

The huge page alone (with non-PIE linking), as two clusters of 300 nodes that ran side by side on a loaded machine: 646 against 403 µs in
one run, and 560 against 512 µs in the next. The gain is real, and its size is not known well. Huge pages for the heap gained nothing (415
against 403 µs) and cost 5 MB.

**The first guess about the generator's lag was wrong.** `top` showed its main thread at 100%, which was the whole process's figure. The
cause was `setsid`: with `sched_autogroup_enabled`, each node was a scheduling group of its own, and the generator's 8 threads together had
the weight of one node.

**Nice values.** With the nodes at +5 the generator still starved as soon as most nodes were runnable: in a rack failure its lag was 3.6 s.
At +19 it was 1.1 ms. `SCHED_IDLE` kept the lag low too (2.2 ms), but the write stall was 1,638 ms against 606 ms. Small clusters keep the
normal priority, because tests on a loaded machine starved at +5.

## What gained nothing

250 nodes at 10,000 operations a second on a quiet 8-core machine, one run each:

| Variant | Node CPU for each operation |
|---|---|
| Unchanged | 167 µs |
| Timer slack of 100 µs instead of 1 µs | 198 µs |
| Reno instead of BBR | 171 µs |
| `SCHED_BATCH` | 196 µs |
| Each node pinned to a core | 210 µs |

The same density costs half as much on that machine as on the large one, where 1,000 working sets share one 32 MB cache.

## A method with 1% noise

Whole runs on this machine differ by 20% or more, which hid every small gain above. So variants now run **in the same cluster**: a wrapper starts node N
with variant N modulo 4, and the figure is each variant's mean CPU time for a node, from `schedstat`. Two copies of one program measured 17.19 and 17.07 ms a
second. The load is 25,000 or 50,000 operations a second with 40% writes, like a rack fault's probes.

A wake-up costs about 80 µs, of which about 45 are the same whatever it does: the interrupt to an idle virtual core (13), the task switch (11), the first
instruction after `epoll_wait` (5), the first read of the clock (4), and the pollers. Each row is one run, against its own control:

| Variant | CPU | Kept |
|---|---|---|
| The thread that ran the batch also runs the sync (below) | −15% | Yes |
| A static C++ library, and symbols bound at start | −3%, −8% | Yes |
| A fully static program | −12% | No: Debian has ISA-L and prometheus-cpp only as shared libraries |
| Link-time optimization, on top of the static C++ library | −2% in all | No |
| The same with a profile | −4.5% in all | No: it needs a training run in every build |
| `-Os` | +5% | No |
| The heap on huge pages | −1%, and 8 MB more | No |
| jemalloc, mimalloc, a larger glibc thread cache | +3%, +4%, +1% | jemalloc, for busy nodes (`cpu-per-operation.md`) |

So the misses are on data and in the kernel, not on code, and the only large lever is the number of wake-ups.

## No hand-off for a sync

A write woke 18 threads. On each of its three nodes the event loop woke the sync thread, which slept in the sync, and then woke the loop. Options:

- **io_uring.** `fsync` always goes to a kernel worker, which is the same hand-off. Not built.
- **Sync on the loop.** It may never wait for the disk.
- **Two equal threads**, both waiting in one epoll set. The one that ran the batch goes on into the sync, and the other takes any event meanwhile. When the
  sync returns, its thread runs the batch that sends the acknowledgement. This was chosen: 221 wake-ups a second became 171, and a write takes about 11.5.

It needed a timerfd, since a sleeping thread's timeout cannot be changed, and a token in each epoll event, since one thread may fetch an event for a
descriptor that the other is closing. On a loop that ran a batch in the last 100 µs the second thread stays a plain sync thread, so that a busy node's state
does not move between cores.

Of the 11.5, about 3.5 serve only the injected delay: a receiver wakes when the bytes arrive, and again when they are due. Monitors now hold both directions, as
clients do. Between nodes, holding at the sender only moves the second wake-up. Charging a follower's delay to its injected sync would save an estimated 8% of
the CPU, but messages would no longer really take 1 ms, so it was not done.

## Who shares a core

With nodes at nice +19 on all cores, a trace showed appends that waited 160 ms while others waited 10, and idle cores beside them. One client thread weighs as
much as 68 nodes, so the load balancer sees nothing wrong with a queue of 100 nodes. Write stall p99 of a rack kill on 30 cores, one run each, in ms:

| Nodes | Clients and monitors | Write stall | Read stall | Node CPU for each operation |
|---|---|---|---|---|
| Any core | Any core | 178 | 114 | 287 µs |
| 23 cores | Any core | 151 | 95 | 270 µs |
| 23 cores | The other 7 | 114 | 68 | 262 µs |
| One core each | The other 7 | 111 | 67 | 242 µs |

A fixed core for each node is cheapest, but the p99 of an append without any fault rose from 2 ms to 4–24 ms, behind the hottest nodes. The test bed now
partitions the cores. An earlier comparison showed no gain at all; the host took 10 times as much CPU time from the machine during those runs.

## Timer interrupts, and no more nice values

On this virtual machine every timer interrupt, and every change of the next one, leaves the guest. A write has 6.5 timers that serve only the injected delays. Effects between
processes escape the paired method, so these variants were switched *within one run*, every second, three times each, at 55,000 operations a second with 32% writes.

| Variant | Idle cores of the nodes' 24 | Of the other 8 | Read p99, ms |
|---|---|---|---|
| Unchanged, first run | 1.4–2.7 | 3.0 | 9.9 |
| `SCHED_BATCH`: a wake-up preempts no running node | 2.0–2.4 | 3.1 | 7.0 |
| Unchanged, second run | 1.1–1.4 | 2.8 | 10.7 |
| Injected delays end on multiples of 250 µs | 2.2–3.1 | 4.4 | 9.5 |
| The same, and one core for each node | 3.0–3.4 | 4.1 | 13.6 |
| That with multiples of 500 µs | 4.5–5.8 | 4.3 | 18.3 |

So two rows of "What gained nothing" were wrong, hidden by the noise between runs. `SCHED_BATCH` and 250 µs were kept. Delays are only ever rounded up, which added 0.5 ms to the median write.

After that the median read during a rack's failover took 10 ms, and the p99 still 50 to 70. Nice +19 dated from before the partition, and had become harmful: a node waited behind
any ordinary thread on its core, such as a dying node or the benchmark's observer. And 8 client threads on 8 cores, beside 3 monitors, waited for each other in whole time slices. A rack's crash, one run each on
a disturbed host, with copysets; p99 in ms:

| Nodes | Clients | Generator lag | Map to write | Write stall | Read stall |
|---|---|---|---|---|---|
| Nice +19, 26 cores | 4 on 6 shared cores | 12.8 | 112 | 155 | 113 |
| Nice +19, 24 cores | 8 on 8 shared cores | 9.9 | 81 | 129 | 90 |
| Nice +19 | 5 on 8 shared cores | 4.9 | 81 | 123 | 77 |
| Nice 0 | 5 on 8 shared cores | 8.5 | 63 | 140 | 37 |
| Nice 0 | 6, with a core each | 3.1 | 73 | 110 | 38 |
| Nice 0, without `SCHED_BATCH` | 6, with a core each | 3.8 | 72 | 130 | 49 |
| Nice 0 (chosen) | 5, with a core each | 2.1 | 54 | 112 | 38 |

These are gains of the test bed, not of the product: they remove waits that separate machines would not have. The machine is still nearly full. While the host withheld 5 cores on average, the
generator fell behind and requests waited for seconds.

Huge pages for jemalloc's heap gained 4% with the paired method, for 7 MB on each node, and stay off.

## A crash that only this size showed

One node of 1,000 died in `boost::container::bad_alloc`, and again after each restart. It was the node with the hottest key, and so the first to
reach a checkpoint. The store and the wire format each had a `kaskade::GroupHeader`, and the linker had kept one copy constructor for both. Three
more type names were defined twice. `scripts/check_type_names.py` now fails the lint on that.
