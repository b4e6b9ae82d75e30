# `rebuild-map` and `declare-lost` listed no group while the named node had the only payloads

**Found by** an independent model tester of the operator's tools. Two disks of a group were replaced and still pulling payloads. Both commands reported 0 endangered groups for the third node.

**Cause.** `rebuild-map` compared only logs, and a new voter has the log long before the payloads. `declare-lost` looked at payloads, but took a group for safe if its surviving voters did not answer.
It also took a voter that is behind for complete, unless a serving primary said otherwise. A second such tester found that it ignored a damaged entry in a log's tail, which was the other copy of an acknowledged put.

**Fix.** Both now use one test, `FindIncompleteCopy`: some survivor must lack no payload, and have every entry that another had committed. A damaged tail entry counts as both. They inspect the copies twice, so that a commit between two replies is no false alarm.
The rebuilding monitor asks the nodes itself (`PayloadSurvey`), and a node that waits for its boot answers from its store. `declare-lost` fails if fewer voters than a blocking set answer and none shows missing payloads.

An independent model tester of that fix found two more cases. A former member, which no row names, may have the last payloads, so both commands now check every group. And beside running nodes, `rebuild-map` missed a group of which no survivor
had any copy; it now lists those that can no longer peer.

The primaries' reports would not do: a rebuild may have no primary, and a monitor without a map drops them.

**Cost.** A rebuild with a named node takes two more round trips. A group is also listed if its survivors lack different payloads, or if it is moving to three new nodes. A booting node of 0244dab gives no answer about payloads, but its groups are listed as unproven.

**Tests.** `tests/cluster/test_last_payload_holder.py` and `IncompleteCopyTest`, written from the first tester's report since its script was lost, and `test_declare_lost_lists_a_group_whose_other_copy_of_a_write_is_damaged`.
