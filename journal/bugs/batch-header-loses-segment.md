# Garbage collection dropped live payloads behind a damaged batch header

**Found by** an independent model tester of the store. One flipped bit in a header on each node, and deletes of other objects, destroyed all copies of the segment's objects.

**Cause.** Collection took the first invalid batch for the end of the segment, and the scrub read no header.

**Fix.** A segment with damage stays until a scan of the records has copied or replaced each of its payloads ([read-errors.md](../read-errors.md)). The scrub now also verifies every batch, and has a damaged segment
replaced however little garbage it has.

**Cost.** A pass reads all headers and operations once more.

**Tests.** `GarbageCollectionErrorTest.CopiesPayloadsBehindDamagedBatchHeader` and `ScrubHasSegmentWithDamagedBatchHeaderReplaced`.
