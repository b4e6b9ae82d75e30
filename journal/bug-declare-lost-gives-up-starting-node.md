# `declare-lost` gave up a named node that was starting

**Found by** an independent model tester of the operator's tools. A node ran on the only disk with an acknowledged write, but could not register, since its
configuration had outdated addresses of the monitors. `declare-lost` accepted its name, and a get then returned the older value.

**Cause.** A node that has not loaded its groups answers an inspection with a refusal. `InspectNodes` drops refusals, because they say nothing about a disk. The check
that a named node is silent used the same call. `trust-disks` had the same mistake for the nodes that groups await.

**Fix.** Both commands use `FindRunningNode`, for which a refusal is an answer.

**Cost.** A node that can never finish its start must be stopped before it is named.

**Test.** `tests/promises/test_declare_lost_of_starting_node.py`, which is the finder's script.
