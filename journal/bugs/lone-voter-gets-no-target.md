# A lone voter got no new target while most nodes were down

**Found by** an independent model tester, by reading; a unit test then showed it.

**Cause.** No data moves while under half of the nodes are up, because the cluster may be starting. That had no end, and included groups that cannot serve without a move.

**Fix.** Such a group gets its target once its other voter has been down for the eviction delay. Doing it at once would copy whole groups in a slow start.

**Test.** `LoneVoterTest.GetsATargetWhileMostNodesAreDown`.
