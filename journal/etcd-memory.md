# etcd's memory in a large cluster

## Problem

Each monitor wrote its table of all nodes' durable sequences to etcd every second: 13 to 16 KB at 1,200 nodes. etcd 3.4 keeps up to 100,000 entries of its Raft log
in memory (`--snapshot-count`). Compacting the revisions, which the monitors do every minute, does not touch that log.

One etcd member, puts of random bytes through the JSON gateway with a compaction after every 360, anonymous resident memory. The growth was linear in each run.

| Writes | After 20,000, MB | Extrapolated to 100,000, MB |
|---|---|---|
| Release 0244dab: tables of 13,200 bytes | 509 | 2,500 |
| Tables of 15,600 bytes, each followed by an empty probe | 315 | 1,550 |
| One such table for 16 probes | 53 | 250 |

## Options

| Option | Verdict |
|---|---|
| `--snapshot-count 5000` in the manual | An operator's flag, and the 45 KB a second in etcd's log stay |
| Only the leader saves | A factor of 3, and the simulator's check relies on each monitor's copy |
| Only the changed entries | Under load every sequence changes every second |
| One shard of the table a second | The same age as the next option, with a new layout of keys |
| Save at most 1 KiB a second | Chosen. Up to about 75 nodes nothing changes; at 1,200 a table is saved every 16 s. |

Safety no longer rests on the table's age. A rollback that it misses leaves the store without a proof, so the voter is untrusted until it has caught up (`rollback.md`). Running monitors
also have each sequence from the heartbeats, so the age matters only after all have restarted. Nodes of 0244dab do rely on it, so the interval stays 1 s until the upgrade ends.

The echo that lets a primary start a voter change depended on a recent save. It now also needs the monitor's write probe, which still runs every second.
