# `status` said clean for 15 s after all nodes had gone silent

**Found by** an independent model tester of the operator's tools, who paused all nodes at once. They were also never marked down.

**Cause.** A report counted for 15 s unless its node was marked down, and a mark needs another node as a witness.

**Fix.** A monitor counts no report of a node whose heartbeats are overdue, and of which no other monitor has relayed a status for 1.5 s. `status` lists it as `silent`, and its groups as unavailable, about 4 s after its last message.

**No mark.** To the monitors, this fault looks exactly like a partition between them and all nodes. There the groups serve, and must go on serving; a map with every node down would stop them and their clients.
No mark could start a failover either, since no voter is left. The first node that speaks again is a witness against the others.

**Tests.** `test_status_names_the_nodes_if_all_go_silent_at_once` and `SilentNodesTest`.
