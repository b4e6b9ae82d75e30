# A dropped segment that cannot be removed is replayed

**Found by** an independent model tester of earlier leads. A power loss tore one journal segment, and kept unsynced batches of the next. The start dropped that one, but its removal failed with EIO.
The node later stopped at exactly the sequence before the dropped batches, replayed them, and aborted at each start. The other two nodes served, and no wrong answer was seen.

**Cause.** `RemoveTree` only warns on EIO, so `TrimSegments` goes on although the file remains.

**Fix.** The start truncates and syncs a dropped journal segment that still exists, if it is at or after the end of the journal. If that fails too, the node does not start.
An earlier segment needs nothing, since no replay reaches it.

**Test.** `tests/promises/test_unremovable_segment.py`.
