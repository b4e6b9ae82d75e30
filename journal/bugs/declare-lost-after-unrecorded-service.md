# `declare-lost` lost a write that was acknowledged while its prompt was open

**Found by** `test_declare_lost_refuses_a_plan_from_before_the_group_served_again`, once in CI and then in 1 of 10 runs.

**Cause.** The command took an unchanged row as proof that the group had not served since the plan. The survivor was the
primary in that row. The named nodes returned, which changes no row. The survivor failed, and they took over by a ballot
(rule T), acknowledged a write, and failed before the monitors had ratified the ballot. The survivor returned to the same row.

**First fix.** The command subscribed to every epoch, and refused the plan if a named node was up in a later one. That check was not atomic with the commit, did not
see nodes that serve while the map has them down, and was skipped with `--yes`.

**Fix.** The monitor checks the plan as it builds the epoch, and the command's subscription is gone. It refuses if a named node's down mark is later than the plan's epoch, if a snapshot has
hidden epochs since, or if a heartbeat or status of that node has arrived since the plan's first inspection.

| Option | Verdict |
|---|---|
| Refuse after any epoch | Fails at each eviction |
| A new term whenever a group regains a quorum | Adds a stall to each recovery |
| Store the epoch of each down mark in the ledger | A change of format, only so that a plan outlives a restart of the leading monitor |
| **Keep it in each monitor's memory** | Chosen. A monitor that lacks the epochs refuses, and the operator runs the command again. |
| Date a heartbeat by the epoch in which it arrives | A node that stops gracefully is heard after its down mark, and no later epoch need follow |
| Date the plan by the monitor's clock | Voids it at each change of the leader, and those are frequent while most nodes are down |
| **Send the plan's age with each attempt** | Chosen. It misses only a node whose last message falls within one transit time after the plan's start. |

**Limits.** Nodes that reach their clients and each other, but neither the leading monitor nor the command, are not seen. Their writes are quarantined when they return. Monitors of 0.2.0 make no such check.

**Test.** `test_declare_lost_refuses_a_plan_from_before_a_named_node_was_up` failed 3 of 3 runs before the fix, and passed 8 of 8 after it.
The original test passed 40 of 40. `StalePlanTest` has the three refusals of the monitor.
