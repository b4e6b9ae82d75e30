# `declare-lost` preferred a full voter that had skipped puts to an intact copy

**Found by** an independent model tester of the fixes for full disks: 5,848 of 8,000 keys were erased, to keep one delete.

**Cause.** A copy in a catch-up ranks by its newest record. A catch-up without space now skips puts and installs later deletes, so that record no longer shows its progress.

**Fix.** The catch-up stores the position of the first record that it skips, and the copy ranks by that. A compacted log has gaps of its own, so the records alone cannot show it.

**Test.** `tests/promises/test_skipped_records.py`.
