# No listing succeeded with round trips of over 1 s between the nodes

**Found by** a model developer, who took it for a bug of the [relay](client-cut-from-primary.md).

**Symptom.** With 300 ms of delay on each node, `ls` said that a group was unavailable, even when it retried for 60 s.

**Cause.** A trace of the client showed that every primary refused, relayed or not. A listing waits for a quorum to confirm the term. That took 1.2 s, the read barrier ended after 1 s, and each retry needed a new confirmation.
Reads with the primary policy use the same barrier.

**Fix.** The primary measures how long a confirmation takes, also one whose barrier has ended. A barrier waits three times that, from 1 to 8 s.
A longer fixed timeout was rejected: a deposed primary must send the client elsewhere soon.

**Cost.** The first attempt on such a network is refused. If a primary is deposed directly after a late confirmation, it holds a read for up to 8 s.

**Test.** `tests/cluster/test_relayed_listing_with_delay.py`, the case of 300 ms.
