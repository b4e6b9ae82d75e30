# After an undone drain, a rack's groups stayed degraded

**Found by** an independent model tester of the operator's tools, in 2 of 8 runs. With 2,900 keys instead of 2,300 it showed at the first attempt.

**Cause.** The balancer gave the returning node groups at random, and none whose move was unfinished. That node still held its old groups, which it keeps until their targets are complete.
So it filled with the other node's groups, and each of the two full nodes waited for the other.

**Fix.** A node below its share first gets the groups that it still holds as a voter or past member.

**Cost.** None was measured. Such a move copies only what the node has missed.

**Test.** `tests/cluster/test_undone_drain.py`.
