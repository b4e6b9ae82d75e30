# A start without the disk cleared the recorded quarantine

**Found by** an independent model tester of [the fix before](destroy-approves-last-copies.md). A drained node with quarantined versions started on an empty directory. `status` then counted none, and `safe-to-destroy` approved it.

**Cause.** The ledger had one count for each node, and the status of any store replaced it.

**Fix.** The ledger has one count for each store origin, and a status counts only for the store that sent it. The counts of a former store stay until it returns, a replacement boots for the first time, or `declare-lost` names the node.
`status` names such a node, since `quarantine list` cannot show those versions.

| Other records of a store | At a boot on another store |
|---|---|
| Memberships, boot count and durable sequence | Kept as a `FormerStore` while a row names it. Without a row, no vote depends on them. |
| Unchecked copies | Had the same mistake, and are part of this fix |
| `full`, `slow`, the lowered share and the capacity | Cleared. The store reports them again on its return. |

**Follow-up.** An independent model tester of this fix showed the same approval for a disk that had never reported: `trust-disks` started a lineage without it, and its node was drained.
The command now records an unchecked copy for each absent voter's store, whether its node is down or runs on another. Only a status of that store from a map with that lineage clears it.
So the removal of nodes that never return needs `declare-lost` too. `tests/promises/test_absent_disk_after_trust.py` shows it, and `test_power_cut_after_which_a_rack_and_a_monitor_never_return` now expects the refusal.

**What remains.** A copy of the disk has the same origin, so a start on a backup that predates the quarantine clears the count. Rule O likewise takes that store for the successor of the original.

**Cost.** About 10 bytes in the ledger for each such store. No request's path changed.

**Test.** `tests/cluster/test_quarantine_on_unmounted_disk.py`.
