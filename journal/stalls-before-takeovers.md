# Stalls before takeovers

Until [takeovers](takeover.md), a write waited for the monitors to mark its primary down. These are the last figures of that design, apart from those on [separate machines](scale.md).
They are of commit ee7e8a2 on a 32-core AMD EPYC virtual machine, and no run had a violation, a failed request or a false down mark. The host's other tenants withheld up to about 4 cores,
which causes most of each range. No run is left out.

## Beside Ceph

Kaskade at commit ee7e8a2 and Ceph 16.2.15 ran alternately, three times each, on the same ext4 disk. Each shared 18 cores
with its load generator. Both had 3 monitors, 12 nodes in 4 racks, 256 groups and 3 copies, without injected delay.
Kaskade had its defaults. Ceph's BlueStore OSDs, on zero-filled files, were tuned: 1 s heartbeat grace, 5 ms Paxos interval, fewer
threads, tcmalloc, and no cephx, scrubbing or debug logs. Its generator used librados, and is not in this repository.

```sh
taskset -c 0-17 kaskade bench workloads/ceph-comparison.json --directory DIR --json report.json
```

Cells are the median and the range. The first ratio compares **Kaskade's worst run with Ceph's median**, and the second the medians.
Kaskade's third run, in which the host withheld up to 2 cores, has most of its worst figures.

| At 3,000 operations a second | Figure, ms | Kaskade | Ceph | Ratios | Target |
|---|---|---|---|---|---|
| Node killed | Map to first write, p99 | 5.6 (3.9–13) | 48 (44–61) | 3.8; 8.7 | 10 |
| | Longest read | 3.4 (2.8–9.6) | 129 (119–169) | 13; 38 | 5 |
| | Longest write | 12 (11–24) | 134 (123–174) | 5.6; 11 | 5 |
| Node restarted after 6 s | Longest read | 7.2 (7.1–11) | 64 (62–103) | 5.8; 8.9 | |
| | Longest write | 7.7 (5.5–18) | 77 (72–102) | 4.3; 10 | |
| Node paused | Map to first write, p99 | 9.1 (6.9–11) | 86 (59–89) | 7.8; 9.4 | 10 |
| | Longest read | 9.4 (5.8–25) | 1,336 (1,303–1,523) | 53; 141 | 5 |
| | Longest write | 107 (101–112) | 1,339 (1,322–1,548) | 12; 13 | 5 |
| Rack killed | Map to first write, p99 | 4.6 (4.2–8.0) | 71 (62–75) | 8.9; 15 | 10 |
| | Longest read | 7.0 (1.8–8.2) | 164 (163–177) | 20; 23 | 5 |
| | Longest write | 16 (10–18) | 188 (183–192) | 11; 12 | 5 |

The methods differ in these ways:

- `bench` adds dense [probes](../docs/testbed.md#measurements) to the affected groups, which raises Kaskade's load and finds the start of every
  stall. Ceph gets one extra write for each affected group, at the fault.
- Map to first write covers Kaskade's groups whose primary changed, and all of Ceph's affected groups, since all of them peer.
- Kaskade's longest waits are those of the affected groups; Ceph's are those of all groups.
- Open loops draw Kaskade's keys with Zipf 0.99, and Ceph's half with Zipf 0.99 and half uniformly.
- Kaskade's faults are about 5 s apart in one run, and each other load gets a new cluster. Ceph keeps one cluster, which is clean before
  each fault.
- The data fits in the caches of both systems, and a p99 at 300 operations a second rests on only about 250 writes.

## Other faults

The first table has the cluster and load of `workloads/stall-node.json`, with 200,000 objects; cells list the p99 of 3 runs, in ms.
The row with the leaders is `workloads/rack-with-leaders.json`, after `etcdctl move-leader` to the leading monitor's member.

| Fault | Fault to map | Map to write | Write stall | Read stall |
|---|---|---|---|---|
| Graceful stop | 19, 19, 20 | 33, 28, 115 | 33, 39, 128 | 26, 58, 126 |
| Rack loses power with the monitor and etcd leaders | 275, 393, 284 | 66, 68, 78 | 330, 451, 348 | 36, 38, 48 |
| A rack restarts after 40 s, and becomes a voter again | 634, 1,377, 752 | | 54, 153, 54 | 31, 118, 33 |

From a restart until 3 copies again, a node took 0.6–0.7 s and a rack 1.2–2.4 s. A node's mean memory under this load was 18–19 MB.
[baseline.md](baseline.md) compares that commit with the tag `baseline`.

The worst of 3 runs of `workloads/partial-faults.json`, which has 60 nodes:

| One node | Write stall p99, ms | Read stall p99, ms |
|---|---|---|
| Is paused | 150 | 11 |
| Takes 3 s for each sync | 38 | 8 |
| Cannot receive | 151 | 16 |
| Cannot send | 150 | 11 |
| Hears no other node, and so accuses them | 216 | 7 |
| Falsely accuses all its peers | 23 | 7 |

`kaskade cluster start` takes 2.0 to 4.5 s for 1,000 nodes. Idle, they use 1.4 to 1.8 cores.

## Serial peering

`kaskade bench workloads/failover.json` (1,000 nodes; plotted below) with and without `--peering serial`, in three alternating runs.
`--serial-steps` selects single steps; [stall.md](stall.md) has each step's cost, and the slopes over network and sync delay.

| p99, ms | Pipelined | Serial | Ratio in each pair of runs; the target is 3 |
|---|---|---|---|
| Node killed: map to write | 23–29 | 87–105 | 3.2–4.2 |
| Node loses power: map to write | 29–35 | 94–117 | 2.8–3.3 |
| Graceful stop: map to write | 29–34 | 91–108 | 3.1–3.3 |
| Node killed: write stall | 45–50 | 110–134 | |
| Node restarted: write stall | 23–76 | 89–122 | |

![Latency over time with pipelined peering, and with the classic serial steps](failover.svg)

## Flapping, long outages and large objects

These runs have 1 ms one-way delay and 8 ms syncs.

**Flapping.** One of 300 nodes is killed and restarted every 20 s, 15 times, at 12,000 operations a second; one run. Only the first kill
made groups peer. The write stall p99 was 53 ms for that kill and 26–50 ms for all later events, without a trend, and the read stall p99 12–34 ms. A node's mean memory was 18 MB.

**Long outage.** One of 6 nodes is without power for 10 minutes at 20,000 operations a second, and misses 3 million writes to 1.87 million keys
of 512 B; one run.

| After its return | Measured | Target |
|---|---|---|
| Metadata is current | 6.8 s | 10 s |
| 3 copies again | 25 s | 60 s |
| Recovery traffic, for 864 MB of missed payloads | 1,037 MB | 1,224 MB |
| Write p99 and read p99 until then | 22 ms, 5.5 ms | 1.5 times the 23 ms and 6.1 ms from before the fault |
| Write stall p99, read stall p99 | 38 ms, 23 ms | |

**Large and small objects together.** On 30 nodes at 2,000 operations a second, 2% of the objects are 1 to 64 MiB, and a node loses power; one run.
No upload restarted. The p99 of 8 KiB objects was 5.4 ms for reads and 21 ms for writes. The stall p99, which includes the large transfers, was 160 ms for writes and 25 ms for reads,
and 95 and 25 ms after the node's return.

**Sustained load.** At an earlier commit, 24 nodes and their generator ran on 2 cores for 30 minutes at 33,100 operations a second, 80% of a closed loop just before, without a false
down mark. The machine's speed varied, so they were often overloaded: the generator lagged by 3.5 s at p99, and 3 of 60 million requests timed out after 60 s.
