# Two voters of a group shared a rack

**Found by** independent model testers of the core and of untried leads: after a drain of two nodes and the loss of one rack, 28 of 300 keys were unreadable. Stand-ins did the same.

**Cause.** Only targets had a rack rule. A primary replaced any voter by its first ready learner, a spare stand-in voted after a second failure whatever its rack, a lone voter got a
target in its own rack, and rule X took any second node. The balancer also ignored the rack of a drained target.

**Fix.** One limit, in `src/map/domain_rule.h`, which the primary applies and the monitor enforces. It comes from the row's targets, since nodes do not know which racks the monitors plan with. So a cluster of 2 racks needs no special case.

Two exceptions remain, both by an operator's command. `declare-lost` takes two nodes of one rack if all others are given up. `rebuild-map` must take the two highest logs, and the primary then corrects the set.

Testers of the fix found two outages that it caused. After `declare-lost` of all racks but one, the given-up targets kept the limit at 1; they now move to the last rack.
And a primary of release 0244dab keeps a failed voter beside its replacement, which the monitor refused; for such a term it counts only live voters. `test_last_rack.py` and `test_mixed_lone_voter.py` cover them.

**Cost.** With 2 of 3 racks down, a group no longer serves from two nodes of the third. With one rack down, the failure of the voter that is not in the stand-in's rack costs a copy of the metadata.
`SpareStandInTest.VotesBesideItsRackMateIfThePrimaryDies` required the bug, and now requires the opposite.

**Tests.** `tests/promises/test_rack_rule.py`, `LoneVoterTest`, and an invariant of each epoch in the simulator, which catches the planted bug `ignore_voter_racks`.
