# A salvage waited for ever on a full disk

**Found by** an independent model tester of upgrades. A full node with one destroyed index file never finished its start.

**Cause.** A salvage writes the entries of each affected group again before it frees the old ones, and the reserve was smaller than that.

**Fix, in part.** The [maintenance reserve](bug-deletes-deadlock-full-store.md) doubles the room, and a salvage on a nearly full disk compresses what it writes.

After the loss of both manifests no salvage reads the old runs, so a start that lacks space truncates them instead of keeping them in `damaged/`.

**Open.** If a manifest survives, but so many runs are destroyed that the affected groups' index exceeds the free space, the start still waits until space is added. It logs the cause, and loses nothing.
The truncation does not help there: the other runs are in use, and hold the only copy of their records until the checkpoint. The salvage would have to rewrite only the lost entries.

**Tests.** `test_full_node_starts_with_a_damaged_index` in `tests/cluster/test_full_stores.py`; its case `half_of_the_runs` is expected to fail.
