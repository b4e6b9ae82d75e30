# A salvage waited for ever on a full disk

**Found by** an independent model tester of upgrades. A full node with one destroyed index file never finished its start.

**Cause.** A salvage wrote the entries of each affected group again before it freed the old ones, and the reserve was smaller than that.

**Fix, in part.** The [maintenance reserve](deletes-deadlock-full-store.md) doubles the room, and a salvage on a nearly full disk compresses what it writes.

The salvage's checkpoint writes only the entries that differ from the index. A start that lacks space first truncates the run files that are readable but have no intact block,
or all of them after the loss of both manifests, instead of keeping them in `damaged/`. The lost entries then fit in the space that they had.

**Cost.** That checkpoint reads the index once more.

**Open.** The intact blocks of a partly damaged file are copied, and the file stays until the checkpoint, since it holds their only committed copy. If those files exceed the free space, the start fails or waits
until space is added. It logs the cause, and loses nothing. A fix would commit each copy, which needs a manifest that lists the lost key ranges.

**Tests.** `LargeIndexSalvageTest.SalvageWritesOnlyTheLostEntries`, and `test_full_node_starts_with_a_damaged_index` in `tests/cluster/test_full_stores.py`, whose case `half_of_each_run` is expected to fail.
