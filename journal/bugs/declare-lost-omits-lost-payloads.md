# `declare-lost` and `status` reported no loss while payloads were only on the named nodes

**Found by** an independent model tester of the operator's tools: after a throttled `replace` and the failure of the old nodes, 59 of 60 objects were unreadable, and no group was listed.

**Cause.** New voters vote with the metadata alone. Both commands looked only at whether a group can peer.

**Fix.** `declare-lost` lists each group of the named nodes that has no [complete voter](hung-disk-counts-as-complete.md), with the count of its missing payloads. That is an upper bound, since another member may hold some.
`status`, `explain`, a metric and an alert name such groups while one of their members is down.

**Test.** `test_declare_lost_and_status_name_a_group_whose_payloads_are_on_the_lost_nodes`.
