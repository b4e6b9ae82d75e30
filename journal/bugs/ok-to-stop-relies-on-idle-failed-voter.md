# `ok-to-stop` relied on an idle voter that had just failed

**Found by** an independent model tester of the operator's tools. A node's disk hung, or it stopped hearing its peers, 3 s before the command. After the approved stop, most puts timed out.

**Cause.** The reports were fresh, but those of an idle group rest on no recent sync or message. The same holds for a group that counts as clean during a change of term, whose former primary may have really failed.

**Fix.** After the monitor's approval, the command has the two remaining voters of each affected group sync a write and probe each other, within 3 s. That covers both cases, so the monitor may go on accepting a change of term,
without which the command rarely passed on noisy hosts. A no-op in each group was rejected: any pair commits it, and it costs a write for each group instead of each node.

**Cost.** One sync on each of those nodes, and at least one poll of 20 ms. The command must reach the nodes. Below cluster version 4 it checks only the reports.

**Test.** `test_ok_to_stop_beside_idle_failed_voter.py`.
