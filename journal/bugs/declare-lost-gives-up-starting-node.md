# `declare-lost` gave up a named node that was starting

**Found by** an independent model tester of the operator's tools. A node ran on the only disk with an acknowledged write, but could not register, since its
configuration had outdated addresses of the monitors. `declare-lost` accepted its name, and a get then returned the older value.

**Cause.** A node that has not loaded its groups answers an inspection with a refusal. `InspectNodes` drops refusals, because they say nothing about a disk. The check
that a named node is silent used the same call. `trust-disks` had the same mistake for the nodes that groups await.

**Fix.** Both commands use `FindRunningNode`, for which a refusal is an answer, as is the rejection of the admin key. It waits until each node has answered or its connection has failed.

**Failed attempt.** The first fix kept the fixed wait of 500 ms. An independent model tester of that fix lost the write again with 150 ms of delay, where the handshake alone takes longer.

**A hole in that fix,** found by reading. A process of another cluster at the lost node's address rejects the handshake too, so both commands said that the node answers, and refused. Such a process cannot have opened the
node's store, and no longer counts.

**Cost.** A node that can never finish its start must be stopped before it is named. A silent node delays the command by up to 6 s.

**Test.** `tests/promises/test_declare_lost_of_starting_node.py`, from the scripts of both finders.
