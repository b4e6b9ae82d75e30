# The simulator's design

Times are from a loaded machine. The bugs that it found are in `bugs/simulator.md`.

## Problem

Client histories rarely show a protocol bug: a write acknowledged with one copy is visible only if that copy is then lost and
the key is read. The simulator had to see such a bug at once, in the product's own code, and be fast enough for 100,000 seeds.

## Decisions

- **Observe at the interfaces.** It sees each store call, message and etcd commit, and nothing inside a node. The first apply
  of an index defines the committed log. So the protocol can change without the checks changing: a new read path was checked
  by adding one request field and two reply fields to the prober.
- **Keep destroyed disks.** A wiped member still counts as holding what it held. The "2 copies" invariants then stay exact
  under wipes and rollbacks, with no allowance that could hide a bug.
- **Commit wrong decisions straight to etcd**, through the monitor's own `EpochBuilder`, instead of provoking them through
  the failure detector. Any voter can be appointed at any instant.
- **Probe reads.** Answers are kept for each key, and every new one is paired with the earlier ones. Of the planted read
  bugs, the prober reported most before any client did.
- **Few fault kinds for each seed**, and a start of faults at the messages of peering, voter change and catch-up. That was
  not enough for the mark of rule V, which needed a fault of its own, nor for blob expiry and rebuilds, which needed focused
  scenarios. Planted bugs were the measure of where the faults missed.
- **Converge while idle.** Requests after the faults would hide a lost wake-up.
- **Worker processes, not threads.** A crash or a hang becomes a failure of its seed, and the coverage counters need no locks.

## Results

A seed averages 5,800 events, 2.6 simulated seconds and 5.4 ms of CPU. No profiling was needed to reach that. With a commit
notice delay of up to 3 s a seed averaged 3.3 simulated seconds; it is now drawn below 500 ms.

## Campaigns

| Program | First seed | Seeds | Commit | Failed |
|---|---|---|---|---|
| `kaskade_s3_simulator` | 70000000 | 200,000 | 59ed5317 | 0 |
| `kaskade_simulator` | 70000000 | 110,000 | 129e44ff | 0 |
| | 70110000 | 70,000 | ad2f6562 | 0 |
| | 70180000 | 20,000 | 24fd2586 | 0 |

The seeds with splits had 11 failures, of which one is open; [split-campaigns.md](split-campaigns.md#simulator-campaigns) lists them. At about one failure in 100,000 seeds, a campaign of 200,000
that passes is weak evidence. [map-witnesses.md](map-witnesses.md#the-models-mutants-in-the-code) says which of the history models' mutants the simulator catches.

## Not done

- Undetected rollbacks with the default settings. Whether one may lose a write depends on the timing of the partner record
  (`rollback.md`), so the simulator makes them only with `wait_for_all_voters`, where none may.
- A restore of etcd together with a lost disk, or with the monitors' backups.
