# A salvage waited for ever on a full disk

**Found by** an independent model tester of upgrades. A full node with one destroyed index file never finished its start.

**Cause.** A salvage writes the entries of each affected group again before it frees the old ones, and the reserve was smaller than that.

**Fix, in part.** The [maintenance reserve](bug-deletes-deadlock-full-store.md) doubles the room, and a salvage on a nearly full disk compresses what it writes.

**Open.** If the affected groups' index exceeds the free space, as after the loss of both manifests, the start still waits until space is added. It logs the cause, and loses nothing.

**Tests.** `test_full_node_starts_with_a_damaged_index` in `tests/cluster/test_full_stores.py`; its case for both manifests is expected to fail.
