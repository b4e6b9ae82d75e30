# `declare-lost` preferred a stale node to a voter that was being rebuilt

**Found by** an independent model tester of the core: in a group that an operator had restarted before, all 2,000 keys were erased from the disk that held them.

**Cause.** Survivors were ranked by lineage first. A copy in a rebuild reports none, so any copy of an earlier lineage won.

**Fix.** Only the row's own lineage ranks first. Terms order the earlier ones, so the position decides among those.

**Test.** `tests/promises/test_declare_lost_second_lineage.py`.
