# The journal truncated a survivor segment

**Found by** an independent model tester of the core. With no fault, nearly full followers lost about 20 acknowledged payloads at the first write after a pause. With the primary's disk replaced in that pause, the objects were unreadable.

**Cause.** While space is short, garbage collection may seal and collect the journal's open segment. The journal writer kept its descriptor until the next batch, and then cut off the prewritten zeros through it.
By then a checkpoint had made the file a spare, and the collector had filled it as a survivor segment. Replicas run the same log, so they lost the same payloads.

**Fix.** A checkpoint deletes a collected file that the journal still has open, as it does one with a pending read. No other part of the store writes to a segment through a descriptor that outlives the segment.

**Failed attempt.** Truncating and closing the file when its segment was sealed gave its blocks to a program that kept the disk full. The next delete then found none, and
`test_deletes_succeed_on_filled_file_systems` failed in 4 of 48 runs.

**Cost.** That file keeps its blocks until the next batch.

**Tests.** `SpareSegmentsTest.JournalDoesNotChangeTheFileOfACollectedSegment`, `tests/promises/test_collected_open_segment.py`.
