# An operator's command failed, and took effect later

**Found by** an independent model tester of the operator's tools.

**Symptom.** `declare-lost` exited with 4 while etcd had no quorum, ran when etcd returned, and discarded an acknowledged write.

**Cause.** The queue of changes had no expiry, and a commit that timed out was reported as a failure. The probe of etcd before each command (`operator-answers.md`) had closed the tester's case,
but not an outage that begins after the probe, nor a request that still waited after its refusal.

**Fix.** The client first asks the leader for its health and its clock. It then sends one *attempt* to that monitor alone, with a deadline by that clock. An attempt gets one reply, and no commit of it starts after the deadline or
after a refusal. A commit that fails in any way but the comparison, or an attempt without a reply, makes the outcome unknown. The client goes on trying, and exits with 5 unless a later attempt succeeds.
A delayed commit compares etcd's head, so it applies only to the map against which the confirmation was checked.

My first version gave each attempt 3 s. A tester of the fix showed that no change then succeeded while etcd took 0.6 s for each reply, so an attempt now lasts until the command's timeout.
The same tester showed that a leader without etcd got every attempt of `rebuild-map`, since it answered first. It now refuses that query, and after a refusal the other monitors are asked first.

Repeating one request to all monitors cannot work: a standby's silence does not say whether it will lead and run it.

**Cost.** One more round trip and probe for each change. A command may exceed its timeout by 5 s while it waits for its last attempt. Monitors of release 0244dab ignore the deadline.

**Tests.** `AttemptTest` in `src/monitor/admin/admin_test.cc`; `test_a_command_whose_commit_is_delayed_reports_an_unknown_outcome`, `test_a_change_succeeds_while_etcd_answers_slowly`,
`test_rebuild_map_reaches_the_leader_that_has_etcd`.
