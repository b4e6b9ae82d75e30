# `declare-lost` refused a stopped node after a change of the leading monitor

**Found by** a run of the gate on a loaded machine, in `test_the_older_copies_wait_for_the_holder[replaced-one_restart]`.

**Symptom.** While the witnesses formed no quorum, the command failed with `node 1 is up, so it is not lost`, instead of offering the override.

**Cause.** A monitor counts the wait for a quorum only while it leads, so a new leader reports a healthy map store for the witness timeout of 1 s. `declare-lost` skipped the override on that one report,
and then read a map that could not yet have the node down. The logs of that run were not kept; the new test gives the same error without the fix.

**Fix.** If the map has a named node up and none of them answers, the command asks for the override's plan, as `rebuild-map` and `trust-disks` always do. The leader answers that only once it can commit, or knows that it lacks a quorum.

**Failed attempts.** A single command after a stop of the leader did not reproduce it: its search for the new leader outlasts that second.
The first fix asked for the plan also beside a running node. That query certifies an empty epoch, so a refused command changed the map, and `test_bad_arguments_change_nothing` failed.

**Cost.** One more read of the map, and one more probe of the named nodes if one is up. A refusal for a silent node that is not yet marked down follows an empty epoch. Not measured.

**Test.** `tests/cluster/test_declare_lost_beside_new_leader.py`.
