# One start without the disk ended the wait for a voter, and an acknowledged put vanished

**Found by** an independent model tester of the replication core.

**How it showed.** A and B acknowledged a put, the power failed, and B's disk was rolled back undetectably. A started once before its disk was mounted. B and C then served the older value, also after A's disk had returned, 8 times of 8.

**Cause.** Rule O waits for every voter whose store may still return. `MayReturn` was false as soon as the node had a higher generation, which an empty directory causes. The monitors had since learned to take a former store back; peering had not.
The models never had this exception: `takeover.pml` needs the reports of all voters. The start of a lineage by an untrusted source used the same test, and is fixed with it.

**Fix.** A voter may return until an operator gives its store up. The monitors then give it generation 0 in each row. `declare-lost` without names gives up the former stores of the voters of groups that are still peering, and `trust-disks` accepts a node that runs on another store.

The other uses of the test are now `IsReplaced`. Dropping a replaced voter is safe by rule V. For a damaged entry it counts as a holder, and for an uncommitted blob as a risk, which both keep data.

**Options.**

| Option | Outcome |
|---|---|
| A field in the node's record | Clients of 0.3.0 could not decode the map. Generation 0 needs no new format, and their nodes already treat it as replaced. |
| Weight 0, which `declare-lost` sets | The node's next boot ends it, possibly before the primary has seen it. It also cannot express a node that is already back. |
| Remove the voter from the row | One report would then be a blocking set, and miss an entry of the other two. |
| Wait also if the store has only renewed its ID, after a salvage or a detected rollback | The first version. Three fault tests hung: one disk had failed, the other holder had lost only its proof, and the group waited for a store that could never return. |
| Give a renewed store up at its boot | A snapshot that was mounted by mistake looks the same, and the real disk would then no longer be reinstated in any group. |

A renewed ID now keeps the lower half of the old one, so the monitors can tell it from an unrelated store without a new format. They give the awaited voter up only in a group that reports the wait, and only if its node runs on a renewal of that store. Such a disk has shown a fault of its own, which an empty directory has not.

Five more fault tests then still hung: after a power cut of everything, they destroy one disk and expect service without a command. No node can tell that from this bug, since the disks that it sees are the same. Only the operator knows, and `declare-lost` needs running monitors and also gives up payloads. So a file named `replacement` on the new disk now says it, which an unmounted disk can never show. The test bed's `wipe` creates that file, as the runbook does; the tests are unchanged. A time limit on the wait was rejected, since it would only lose the write later.

At first a replacement superseded every other store of its node, for its whole life. An independent model tester of that fix lost a put with it: the node had later run on another store, and then returned to the replacement. The monitors now flag the earlier stores once, at the replacement's first boot.

**Why the simulator missed it.** It lost no disk after an undetected rollback, and counted an unmounted disk as lost. It now unmounts another voter beside such a rollback, and always returns that disk.

**Cost.** Availability: if a voter's disk is replaced while another voter cannot prove its own intact, as after a site's power cut, and the new disk is not marked as a replacement, the group needs `declare-lost` or `trust-disks`. It served by itself before, wrongly if a disk had been rolled back.
`declare-lost` starts a term in each group that still has the lost node as a voter.

**Open.** A primary that retains the value before a lost write takes a replaced voter's silence for a denial, and goes on without the copy. The key is then unreadable, never wrong, but `restore-previous` has nothing.

**Tests.** `tests/promises/test_unmounted_voter.py`, `RollbackTest.VoterWhoseNodeHasAnotherStoreIsAwaited`, and the planted bug `empty_disk_ends_wait`. `RollbackTest.VoterWhoseStoreIsGoneIsNotAwaited` asserted the bug; its successor gives the store up first.

Two later finds, with a salvage and with a given-up disk that returns, have [their own entry](vote-ends-without-report.md).
