# Two nodes moved all their groups back and forth

**Found by** an independent model tester of the operator's tools. After `add` had undone a drain that filled a disk, the nodes copied 468 MB for a node of 58 MB, and never became clean.

**Cause.** A full node got the weight 0. All its groups went to the other node of its rack, which filled in turn.

**Fix.** It is emptied only if the receiving nodes report enough free space. Otherwise it keeps its reduced weight, and only the excess moves.

**Test.** `BackgroundPolicyTest.FullNodeLosesOnlyItsExcessIfItsRackLacksSpace`.

**Still open.** The copying no longer repeats, but in 2 of 8 later runs of the finder's script both nodes of the rack ended at 80% of their share, and at most 2 of 32 groups were clean after 90 s. The cause is not known.
Both
were on a loaded machine, and before [the drop of stuck voters](bug-stuck-voter-causes-epoch-loop.md) was undone. `tests/cluster/test_undone_drain.py` has the scenario and may fail, but did not in 11 runs.
