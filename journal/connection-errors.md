# The cause of a failed connection

The transport gave every disconnect a precise cause, and its users discarded it. A test with six faults (wrong key, wrong
key with one monitor down, other cluster, refused, unresolvable, silent) showed a missing cause in four of them.

| Where | Before | Now |
|---|---|---|
| Operator commands | "no monitor answers", unless every monitor rejected the key | One cause for each monitor |
| A client without a map | The last cause only, so one dead monitor could hide "the groups are not placed yet" | One cause for each monitor |
| A client with a map | "timeout after N ms", even if every node rejected its key | The last 3 peers whose connections failed during the request |
| Nodes and monitors | Only authentication and protocol errors were logged | Every cause, once a minute for each peer; 10 lines at once and then one a second in all |

For a client with a map I considered the state of each connection, cleared by the peer's next message. That adds a lookup
to every reply while any node is down, and lists nodes that died long ago. A list of recent failures costs nothing for a
reply. It may name a node that the request did not need, so the message says only that these failed meanwhile.

A rejection by nodes does not fail a request early: during a key rotation other nodes may still accept the client.
