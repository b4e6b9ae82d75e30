# `declare-lost` called a former member's loss safe while the voters were silent

**Found by** an independent model tester of the answers of commands. A former member held a group's last payloads, and the three voters were paused. The command listed no group.

**Cause.** It required replies only from the voters of groups whose row names a lost node. A former member is in no row.

**Fix.** It requires them for every group of which too few voters have answered.

**Cost.** While an unrelated group has two absent voters, they must be started, or named too.

**Test.** `tests/cluster/test_former_holder_beside_silent_voters.py`, which is the finder's script.
