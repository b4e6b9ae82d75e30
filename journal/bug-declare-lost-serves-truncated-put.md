# `declare-lost` from a damaged copy serves puts that never committed

**Found by** a model developer, by reading, and repeated on real processes. Garbage collection removed the segment that showed a truncation, and kept the one with the truncated puts. The node then lost its index, and the other two
their disks. After `declare-lost`, 11 of 16 keys existed that a listing had shown as absent. Their clients had got an unknown outcome.

**Cause.** The salvage [omits only the entries that the journal shows to be truncated](bug-truncated-entry-erases-survivor.md).

**Open.** No salvage can tell: had those puts committed, only the removed segment and the lost index would differ. Omitting them would lose acknowledged writes in that case.
A fix must keep the evidence, either by copying a truncation to a survivor segment, which changes the format, or by collecting the segments of truncated entries first. Neither was tried, for lack of time.

**Test.** `test_declare_lost_omits_puts_whose_truncation_was_collected` in `tests/promises/test_salvaged_journal_gap.py` is expected to fail.
