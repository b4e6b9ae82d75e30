# Why one killed node stalled longer than a rack

## Problem

On the cluster of the comparison with Ceph (12 nodes, ext4, no injected delay), killing one node stalled reads for 19 to 34 ms and writes for 33 to
37 ms, and its restart for 38 to 48 ms. Killing a whole rack cost 5 and 13 ms. A read needs no failover at all, so the cause had to be outside the protocol.

## Finding it

The one node is killed first, at 4 s, and the rack last. That suggested something that happens once in the life of a process. A system-wide trace of
`sched_switch` in the uninterruptible state, with stacks, paired with `sched_waking`, listed every sleep over 5 ms outside the sync threads and etcd. After the
start of the processes, all had one stack:

```
19.1 ms kaskade-node  synchronize_rcu_normal expand_files alloc_fd do_sys_openat2
30.9 ms kaskade-node  synchronize_rcu_normal expand_files alloc_fd do_sys_openat2
```

Linux starts a process with 64 descriptor slots, and grows the table as needed. If several threads share it, each growth waits for an RCU grace period,
here 10 to 31 ms. A node opens a journal segment on its event loop at the first read from it, so it stopped for that long at each growth. In 14 s the
12 nodes did so 17 times, at the moments of the slowest reads. A fault's probes add thousands of writes a second, and so fill segments just then. A
restarted node starts with a small table again. The same stops lengthened probe round trips, which the failure detector multiplies by 4.

## Fix

`RaiseDescriptorLimit` now also duplicates a descriptor to number 16,383 and closes it. The table never shrinks. A node does that before it starts
threads, where it is free; a client in a threaded program pays one grace period in `Open`. It costs 128 KB of kernel memory. A process with more
descriptors still waits once for each further doubling.

## Map to write measured the probes

For a rack, map to write was 16 ms at p99 although no write waited over 14 ms. Its groups are probed every 20 ms, and the failover took 12, so many had no
write waiting when the map changed, and the figure was the time to their next probe. Each probed group now gets one write when the generator sees the map.

## Result

18 cores of an otherwise idle machine, in ms. The first two columns are `workloads/ceph-comparison.json`. The last has the same faults 1.5 to 3 s apart,
and probes every 100 ms instead of 5 or 20, which is closer to the one extra write for each group that Ceph got. The new runs include other changes of
the same days, so only the trace isolates this one.

| | Before, 3 runs | After, 1 run | After, sparse probes, 3 runs |
|---|---|---|---|
| Node killed: longest read | 19–34 | 6.6 | 1.1–3.0 |
| Longest write | 33–37 | 14.3 | 5.5–11.2 |
| Map to write, p99 | 3.2–4.9 | 8.3 | 3.6–5.4 |
| Restarted: longest read | 39–46 | 4.6 | 3.7–3.9 |
| Longest write | 38–48 | 15.7 | 4.0–5.3 |
| Paused: longest write | 104–110 | 94.5 | 88.5–93 |
| Map to write, p99 | 7.8–9.8 | 9.8 | 3.4–5.6 |
| Rack killed: longest read | 4.7–5.7 | 15.5 | 2.2–2.8 |
| Longest write | 13–14 | 20.3 | 13.3–19.3 |
| Map to write, p99 | 13–17 | 11 | 5.6–7.0 |

The longest waits are now under the target of 23 ms, except for the write of a pause. The rack's read of 15.5 ms in the one full run was not traced. The
targets for map to write (5, 6 and 6 ms) are missed with dense probes, and by up to 1 ms in some runs with sparse ones.

Its floor is one message and one ordinary write. Dense probes are 12,800 writes of 4 KB a second, 3 copies of each on one disk, and in that run an ordinary
write took 2.1 ms at p50 and 7.6 ms at p99. A p99 over 22 groups is their maximum. So what remains is the sync. With sparse probes a write takes 1.3 and
2.7 ms, and map to write 2.7 to 5.0 ms at p50. Segments that are written in advance would make syncs cheaper; that was not tried.

The full run also showed a resumed node marked as slow, because its sync had spanned the 5 s pause. Samples after a suspension are now ignored.
