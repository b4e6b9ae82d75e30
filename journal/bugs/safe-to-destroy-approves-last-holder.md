# `safe-to-destroy` approved a former member that held the last payloads

**Found by** an independent model tester of the operator's tools. A node was drained while it was down. Then the disks of all three voters were replaced under a throttle, and the group served with its metadata alone.

**Cause.** No row names a former member, so the command refused all nodes while any group was unavailable. But a group can serve without its payloads.

**Fix.** `safe-to-destroy` and `remove` also fail while a group lacks payloads and has no complete live voter.

**Cost.** They fail for unrelated nodes too in that time, for example while a group moves to three new nodes at once.

**Test.** `test_a_former_member_is_not_safe_to_destroy_while_no_voter_is_complete`.
