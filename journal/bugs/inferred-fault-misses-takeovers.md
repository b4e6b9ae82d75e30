# `bench --faults map` missed the takeovers of a fault

**Found by** continuous integration on an overloaded machine: `test_several_generators_report_a_fault_from_outside[map]` saw a paused node with 12 affected groups and no peering.

**Cause.** An inferred fault was dated a second before its down mark. The monitors' logs show the node's four takeovers in the map 2.1 s before that mark, since a loaded cluster is slow to mark a node down. So the
report left out the peerings, and the stall with them.

**Fix.** The fault is dated from the first epoch of the preceding 10 s that took a primary from the node. The test is unchanged.

**A second cause, in the test.** With three clusters on one core, 1 of 28 runs again had no peering. The monitor's log shows five new terms 0.6 s before the pause, and none for the node's groups after it:
false takeovers had evidently left it only followers, so the report was right. The test now pauses the node only if it leads a group, and otherwise starts another run of the generators, up to 5. It always requires a peering.

**A third, also in the test.** In 1% of the random placements (991 of 100,000 seeds), one of the three generators probes none of the paused node's groups, and has no stall. The test now pauses a node that all three probe.
