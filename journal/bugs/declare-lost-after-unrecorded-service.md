# `declare-lost` lost a write that was acknowledged while its prompt was open

**Found by** `test_declare_lost_refuses_a_plan_from_before_the_group_served_again`, once in CI and then in 1 of 10 runs.

**Cause.** The command took an unchanged row as proof that the group had not served since the plan. The survivor was the
primary in that row. The named nodes returned, which changes no row. The survivor failed, and they took over by a ballot
(rule T), acknowledged a write, and failed before the monitors had ratified the ballot. The survivor returned to the same row.

**Fix.** Before it assesses the loss, the command subscribes to every epoch. It refuses the plan if a named node was up in any later
epoch, or if a snapshot has hidden some epochs. Refusing after any epoch would fail at each eviction. A new term whenever a group regains
a quorum would add a stall to recovery. The monitors could check this atomically, but their state lacks the epoch of a node's down mark.

**Limits.** The check precedes the request to the monitors, and is not atomic with it. It does not see nodes that serve while the map
has them down. With `--yes` there is no prompt and no such check.

**Test.** `test_declare_lost_refuses_a_plan_from_before_a_named_node_was_up` failed 3 of 3 runs before the fix, and passed 8 of 8 after it.
The original test passed 40 of 40.
