# A client key that the nodes rejected gave code 4

**Found by** an independent model tester, as a lead. After the client key was replaced on all servers, each read of a client that was already open
gave `UNAVAILABLE`, although its message said "authentication failed". A caller that retries on code 4 never learned that it needs the new key.

**Cause.** Only the monitors' rejections before the first map gave code 7.

**Fix.** A request that reaches its timeout gives code 7 if a node has rejected the client meanwhile, and no node has sent it a message. It does not fail earlier, since
some nodes may have the wrong key themselves while a key is being replaced. A gateway still answers 503.

**Limit.** A write that the client has tried to send gives code 5, as after any failed connection.

**Cost.** None.

**Test.** `tests/cluster/test_client_key_rejected_by_nodes.py`.
