# `rebuild-map` refused if one of two surviving stores was drained

**Found by** an independent model tester of the operator's tools, in 3 of 65 random runs that destroyed nodes. The error advised `add`, which needs the map that was missing.

**Cause.** Rule X takes its second voter from the nodes that are in. The rebuild offered it the new disks of the destroyed nodes only if exactly one store had survived.

**Fix.** It offers them whenever the surviving stores that are in do not give two voters. That includes survivors that all share a rack, which used to become both voters.
Taking the drained node was rejected, since `safe-to-destroy` may already have approved it.

**Cost.** None.

**Test.** `tests/promises/test_rebuild_with_drained_survivor.py`. Its first case is the finder's script.
