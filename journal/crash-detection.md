# Crash detection: from SIGKILL to the map

## Problem

A killed process resets its connections, so a crash needs no timeout. With 1 ms one-way delay and 8 ms syncs the floor is about
12 ms: 1 for the reset to reach an observer, 1 for its report, and 10 for the map commit. Everything else is overhead.

## The kernel frees memory first

`do_exit` releases the address space before the descriptor table, so the resets wait for every page to be freed. A test program (5
threads, a socket pair, touched anonymous memory without huge pages) measured the time from `kill` to end of file at the peer, 5 runs
each, on a machine with other work on it:

| Memory | Plain, median (range) | With a second process sharing the memory |
|---|---|---|
| 20 MB | 4.4 ms (4.1 to 5.0) | 0.40 ms (0.39 to 0.46) |
| 200 MB | 34 ms (32 to 35) | 0.36 ms (0.33 to 0.47) |
| 1 GB | 177 ms (154 to 203) | 0.92 ms (0.68 to 1.07) |

A node with full caches would thus be found later by its resets than by the 70 ms probe timeout. `AddressSpaceHolder` starts a
child with `CLONE_VM` that keeps only a pipe. The dying node then drops a reference instead of freeing pages, and the child frees
them when the pipe closes.

Costs: one more process for each node, which `ps` shows with the same RSS, so a sum over processes counts the memory twice. It is
left out of sanitizer builds. It cannot help against the OOM killer, which kills all processes that share the memory.

When 40 nodes of one machine die together, their children took 0.4 core-seconds in the middle of the failover, mostly under the kernel's spin locks, where idle priority does not help.
Each now waits 0.2 to 0.7 s first.

Considered and not built:

- A thread does not work: SIGKILL ends all threads, and the last one frees the memory before the shared descriptors close.
- A supervisor that waits for the node learns of its death only after the same teardown.

## Who reports

Every peer sees the reset. If all reported, a 40-node rack with 100 peers a node would put thousands of messages in front of the
commit. Only the 3 observers report at once; other peers do so when their own requests are overdue. A reset is reported without a
probe, because the monitor needs its own reset and two racks' anyway.

The first version also sent control probes to the witnesses of a crashed node. A unit test (1,200 nodes, one rack crashes) counted 511
messages against the expected 400 at most, and those probes are now skipped.

## The monitor's own reset comes last

The first rule needed the monitor's own reset as well as the observers'. With `workloads/failure-detection.json` (300 nodes, racks of 20)
on a quiet 32-core machine, three runs:

| Fault | Fault to map | Epochs |
|---|---|---|
| One node killed | 20.5, 20.6, 20.8 ms | 1 |
| One node stopped gracefully (one message and the commit: the floor in practice) | 19.4, 16.9, 18.3 ms | 1 |
| A rack killed | 94, 73, 78 ms | 3 each time, of 1 or 2, about 15, and 2 to 5 nodes |

A trace of every report and reset at the leader, on a loaded machine, showed the observers' reports first: by 1 to 4 ms for one node, and
by up to 70 ms in a rack. The likely cause is that the kernel closes a dying process's sockets from the highest descriptor down, and each
reset wakes a peer that preempts it; the connections to the monitors are the oldest. Now two observers' resets suffice, provided that the
node has answered no probe since either, so that unrelated resets of a live node do not add up.

Three runs afterwards: one node 19.1, 19.8 and 18.7 ms; a rack 41, 39 and 46 ms in 2 epochs, with a write stall of 67 to 77 ms at p99
instead of 105 to 142. The gain is not this change's alone: between the two sets of runs, nodes also became cheaper per request and the
monitors began to share the delivery of the map. One node stays about 4 ms above the 15 ms aimed for; a graceful stop, which needs no
detection at all, takes 17 ms, so most of the rest is in the commit.
