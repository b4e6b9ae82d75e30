# Open remainders of earlier fixes

**Found by** a model that read the journal for bugs without a test. None is fixed. Each has a long test that is expected to fail, and a line in the [known issues](../../README.md#known-issues).

| Bug and its cause | How it shows on real processes | Test |
|---|---|---|
| [A wiped or damaged voter waits for its copy](third-voter-waits-for-its-copy.md) | A put stalls for 41 and 45 s, with 100,000 objects and a network delay of 30 ms. A forked copy was not tried. | `test_second_failure_during_rebuild.py` |
| [An evicted rack and a node stop the map](witnesses-stop-two-intact-voters.md) | `throttle` gives code 5 with 4 and with 5 nodes. With 7, it succeeded for all 14 pairs of an evicted rack and a node. | `test_witnesses_beside_down_rack.py` |
| [Unsynced staged bytes, and the 65 s of a saved lease](../blob-leases.md#not-covered) | A put gives code 4, and a download finds its version gone | `test_lease_limits.py` |
| [A restored version does not expire](one-rule-stops-all-expiry.md) | It stays behind 140 newer versions, and expires behind 10. It also expires if the key's next put is in the same page of the feed as the restore. | `test_space_after_declare_lost.py` |
| [The parts of a lost group's objects stay](s3-records-leak.md) | Also after the disks are wiped, and the key is deleted | `test_space_after_declare_lost.py` |

## A test that expected a suspended rule to apply

`test_collection_after_loss.py` often waited in vain for an expiry. Its `declare-lost` restarts 4 of 8 groups, and the bucket's random ID decides how many of the 9 replicas of its rules they hold.
With over 5, the rules are [not in force until they are put again](deleted-policy-returns.md), since a lost delete of them could otherwise destroy objects. The test is older than that rule.

It now counts those replicas, asserts that the rules are absent exactly if there are over 5, and only then puts them again. Its other checks and its limits are unchanged.
