# A dropped segment that cannot be removed is replayed

**Found by** an independent model tester of earlier leads. A power loss tore one journal segment, and kept unsynced batches of the next. The start dropped that one, but its removal failed with EIO.
The node later stopped at exactly the sequence before the dropped batches, replayed them, and aborted at each start. The other two nodes served, and no wrong answer was seen.

**Cause.** `RemoveTree` only warns on EIO, so `TrimSegments` goes on although the file remains.

**Open.** No fix has been tried. The start could truncate and sync a dropped segment that still exists, or fail.

**Test.** `tests/promises/test_unremovable_segment.py` is expected to fail in most runs.
