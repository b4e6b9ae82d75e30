# `ok-to-stop` approved the former member that served a group's last payloads

**Found by** a model developer, as a lead from [the same mistake in `declare-lost`](last-payload-holder-is-not-listed.md).

**Cause.** The command checked only the groups whose row names one of the nodes, and a row omits a former member.

**Fix.** A group in which no voter holds all objects blocks the stop of any running node, as it blocks `safe-to-destroy`. The monitors do not know who keeps a former copy.

**A hole in that fix.** An independent model tester of that fix stopped the voters until the group's report had expired, and the command approved again. An unavailable group now blocks it too
(`tests/cluster/test_ok_to_stop_beside_silent_voters.py`).

**Cost.** While a group is unavailable or lacks a payload on all its voters, `ok-to-stop` also refuses unrelated nodes.

**Test.** `test_ok_to_stop_refuses_a_former_member_with_the_last_payloads`.
