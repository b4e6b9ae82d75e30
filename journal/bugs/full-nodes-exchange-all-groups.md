# Two nodes moved all their groups back and forth

**Found by** an independent model tester of the operator's tools. After `add` had undone a drain that filled a disk, the nodes copied 468 MB for a node of 58 MB, and never became clean.

**Cause.** A full node got the weight 0. All its groups went to the other node of its rack, which filled in turn.

**Fix.** It is emptied only if the receiving nodes report enough free space. Otherwise it keeps its reduced weight, and only the excess moves.

**Test.** `BackgroundPolicyTest.FullNodeLosesOnlyItsExcessIfItsRackLacksSpace`.

Both nodes of the rack could still end up full, for [another cause](undone-drain-stays-degraded.md).
