# Releasing the groups that wait for an absent voter

## Problem

Under the strict rule ([rollback.md](rollback.md)), a group waits for its absent voter after a power cut. The only way out was `declare-lost`, which gives up that
node's store for all its groups, also for those that need it. The operator usually knows that no snapshot was restored, and needs a command that only says so.

The operator may be wrong. Then the absent node C holds committed entries that the present voters A and B have since replaced. `GroupLog::Matches` accepts every index up to
the commit index, so C would follow the new log on top of its old records, and answer differently from A and B for ever. A lost write is what the operator risked; that is not.

## Options

| Option | If the disks were intact | If one was rolled back | Verdict |
|---|---|---|---|
| Tell A and B to trust their disks, or drop C from the voters | Nothing is copied | C diverges silently. The planted bug `release_without_lineage` is this option. | Rejected |
| The same, and C compares terms at its commit index | Nothing is copied | The primary has compacted that index long before C returns. It would need a durable table of each term's first index, in every snapshot. | Rejected: new disk and wire formats |
| A new lineage that A and B both adopt in place | Nothing is copied | C has the old lineage, and rebuilds | Not built. The store can only change a lineage together with dropping the log tail, which may hold committed entries, and the row has no field for "adopt in place". |
| **A new lineage from the best present copy (rule X), with C as a past member** | B copies the metadata once, and C on its return; both keep their payloads | C rebuilds, and ends equal to A and B | Chosen: no new state, and rule X is simulated and understood by 0244dab |

Its costs: a group serves only once its second voter has compared the metadata, and the retry of a write from before the power cut gets "outcome unknown". While B rebuilds,
only A and C have a log position, so the loss of A in that interval needs `declare-lost`.

## What makes "nothing is lost" true

With intact disks, the highest log of a blocking set holds every committed entry. Rule X discards the other logs, so that log must still be the highest when the epoch commits.

- **Each live voter has the current row.** So no older primary can add to its log.
- **Its log is durable.** An inspection shows the position in memory. If the source crashed and lost the end of it, the other voter's copy of a committed entry would be discarded.
- **Its uncommitted entries have their payloads.** The simulator found this one, once in 40,000 seeds: rule X committed a damaged entry that had never been acknowledged, and its key became unreadable.
  Such a group would wait for the absent voter with trusted disks too, so the command releases the others and names it.
- **C has not been up since the primary said that it waits.** The first draft compared incarnations and row versions, as `declare-lost` does. But a node that was only cut off
  returns and fails again without changing either, and meanwhile B and C can commit without A. While C is down in the primary's map, every commit includes the source.
- **Nothing commits after the inspection.** I had argued that every commit includes the source while C is down in the primary's map. A ballot breaks that: C may still run, and B may have an
  older map or an earlier promise, so B and C commit while the source A still reports that it waits. `FenceTest` does that. More conditions on the maps would not cover a promise that B forgot in a
  restart, and a new term first allows ballots again. So A and B are now fenced by the inspection itself, which is a promise as in Paxos. It needs no sync, since the monitor refuses the
  release if either has booted since. A first inspection without a fence spares the groups that would not be released.

## One command for two kinds of waiting

A group that is held after a restart of all monitors (rule E) has no primary, so it cannot yet report that it also waits by rule O. The command therefore repeats until nothing
waits, and stops if a node appears that the operator was not shown.

The primaries report the awaited nodes, in a message of their own because `NodeStatus` cannot grow. The monitor cannot compute them: trust is known only to each voter.

## Results

100 nodes in 10 racks, 1,667 groups, 1,000 requests a second, 1 ms messages, 8 ms syncs; three runs of each workload. The machine was shared, with a load average of 69 to 80 on 32 cores,
and 5 of the 6 runs were void, so the times are upper bounds. No run had a violation. In each, `status` named as many waiting groups as the benchmark excuses.

| Case | Result |
|---|---|
| `power-cut.json`: groups that wait for 1 absent node of 100 | 50, which is 3.0%, in each run |
| `trust-disks` in those runs, until its exit with every group serving | 1.9, 2.8 and 2.0 s. Of that, 1.5 s are fixed: 1 s for reports, and 0.5 s for the absent node to answer. |
| Writes that had been waiting for those groups, and ended with "outcome unknown" | 613, 493 and 583 |
| `unproven-restart.json`: a node without a proof, from its boot epoch until it counts in all its 50 groups | 0.25, 0.24 and 0.25 s |
| A rack returns from a power loss after a second rack has failed: groups that wait | 56, 70 and 65, of the 90, 118 and 117 with a voter in both racks. In the others the primary kept its term. |

The unknown outcomes were not foreseen: a new lineage raises the result horizon to the present, since the lost part of a log may hold any earlier request. That is also what a wrong release needs.

Unexplained: in one of the three runs with two racks down, and in a trial before them, the median stall of the groups that were not excused was 5.1 s, until the second rack returned. In the other two it was 22 ms.

In the simulator, 5% of the seeds run an operator who releases every waiting group through the monitors, half of them with hidden rollbacks. About 1% of all seeds reach a release. Without a rollback the
released group's history must stay linearizable, and with one all its copies must end equal. A release from the wrong voter is caught after 791 seeds.
