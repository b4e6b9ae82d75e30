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

## What remains

By count, a write wakes 18 threads: 12 times an event loop and 6 times a sync thread. Four of those only serve the injected delay. Folding that
delay into the injected sync would save 2, but messages would no longer really take 1 ms, so it was not done.

## A crash that only this size showed

One node of 1,000 died in `boost::container::bad_alloc`, and again after each restart. It was the node with the hottest key, and so the first to
reach a checkpoint. The store and the wire format each had a `kaskade::GroupHeader`, and the linker had kept one copy constructor for both. Three
more type names were defined twice. `scripts/check_type_names.py` now fails the lint on that.
