# A serving group ignored the former member that held its last payloads

**Found by** an independent model tester of the operator's tools. A node was drained while it was down, and so kept its copy. The three voters' disks were then replaced faster than their payloads were
copied. The drained node returned with the only payloads, but `get` kept exiting with 8 (P1, P25).

**Cause.** A member pulls payloads only from the nodes that the row names.

**Fix.** A former member asks the primary in each sweep whether it may delete its copy. While the primary must refuse, it uses that node as its last source, and the other voters pull from the primary. Each payload is checked
against its record, so an outdated copy does no harm.

This also repairs what the planted bug `release_past_members_early` did, so that one now disables this source too.

An independent model tester of the answers of commands then showed that under a throttle each `get` still exited with 8 for 48 s, since a client does not know that node. The primary now relays a client's read of a payload
that it lacks to the former members, and says that it is missing only after each has denied it. For a blob no rate limit applies to that read.

While the former member is down, no node knows of its copy: see [loss-reported-beside-down-node.md](loss-reported-beside-down-node.md).

**Cost.** While such a node runs, a read of a payload that the primary lacks takes one more round trip.

**Test.** `test_a_serving_group_pulls_its_last_payloads_from_a_returning_node` in `tests/promises/test_former_members.py`.
