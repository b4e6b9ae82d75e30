# An upgrade filled the reserve of a full store with parity

**Found by** an independent model tester of upgrades. The first start on a full store of release 0244dab added 28% to its index, so that deletes hung or the capacity was exceeded.

**Cause.** The index scrub added parity whatever the space state.

**Fix.** It does so only while twice the reserve is free. A store without any free space also writes new files without parity, or a merge would need more than it frees.
That was not enough: continuous integration showed that the merge after the start still added parity until nothing was free. A merge of files without parity now adds none while space is short.

**Cost.** Until then those files survive only single flipped bits.

**Test.** `tests/cluster/test_full_store_upgrade.py`.
