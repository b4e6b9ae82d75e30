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

**What remains.** A copy of the disk has the same origin, so a start on a backup that predates the quarantine clears the count. Rule O likewise takes that store for the successor of the original.

**Cost.** About 10 bytes in the ledger for each such store. No request's path changed.

**Test.** `tests/cluster/test_quarantine_on_unmounted_disk.py`.
