# A dropped segment that cannot be removed is replayed

**Found by** an independent model tester of earlier leads. A power loss tore one journal segment, and kept unsynced batches of the next. The start dropped that one, but its removal failed with EIO.
The node later stopped at exactly the sequence before the dropped batches, replayed them, and aborted at each start. The other two nodes served, and no wrong answer was seen.

**Cause.** `RemoveTree` only warns on EIO, so `TrimSegments` goes on although the file remains.

**Fix.** The start truncates and syncs a dropped journal segment that still exists, if it is at or after the end of the journal. If that fails too, the node does not start.
An earlier segment needs nothing, since no replay reaches it.

**Test.** `tests/promises/test_unremovable_segment.py`.

**The test once hung.** Its emulated power loss cut the journal at the first large put. If that put shared a batch with the put before it, it was synced, so the node rightly reported lost operations,
salvaged its store and continued in a new segment. The test then waited for ever for the torn segment to grow. After such a salvage, a restart and the replacement of both other disks, every value was intact.
A preloaded library now blocks the syncs, so the cut is exactly at the synced size, and each put must reach the torn segment.
