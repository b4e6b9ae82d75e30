# A monitor that could not commit still vouched for its down marks

**Found by** an independent model tester of the fixes.

**Symptom.** With an empty etcd, a group with its primary and a resumed voter did not serve. With etcd stopped it did.

**Cause.** The leader echoed heartbeats while etcd had lost epochs or was unverified. So the primary waited for it to mark that voter up.

**Fix.** Only a leader that may commit echoes.

**Test.** `test_a_primary_uses_a_resumed_voter_while_etcd_is_empty`.
