# A salvage gave two records the same index

**Found by** an independent model tester of the core. After one zeroed batch header, a clean cluster served a put that had never committed, no node could catch up from that one, and `declare-lost` left the group down.

**Cause.** The salvage made records of entries that a later term had truncated. Scans by index continue after the last index of a page, so a rebuild skipped the second record, and receivers refuse a page with both.

**Fix.** Of the records with one index, only that of the highest term stays. The salvage then ignores that entry and all later ones of its term, restores the versions that they replaced, and scans again.

**Limit.** A truncated entry whose index no record uses, and that [`truncated-entries`](declare-lost-serves-truncated-put.md) does not list, can stay in the damaged copy until its rebuild erases it. After `declare-lost` from that copy, it appears as an unacknowledged write may.

**Cost.** Each round that finds duplicates reads the operations of all segments once more.

**Tests.** `tests/promises/test_salvaged_duplicate_indexes.py`, `SalvageTest.TruncatedEntryReplacesNoCommittedVersion`.
