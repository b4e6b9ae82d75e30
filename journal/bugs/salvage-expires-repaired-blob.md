# After a gap in the journal, a repaired blob was both used and unused

**Found by** a model developer, by reading, and repeated on real processes. A node lost a journal batch from before the repair of a blob, and its index. It then counted that blob twice, and deleted it after 5 minutes. That may be the last copy.

**Cause.** After a gap the replay runs each registration of a blob, but no operation that sets a record. A repair registers a blob that a record from before the gap already uses, so nothing took it off the list of unused blobs.

**Fix.** After lost batches, the salvage takes each blob of a record that is not missing off that list, before its checkpoint. The other registrations at a start already skip used blobs.

**Cost.** Such a start scans the records of each group with an unused blob once more.

**Test.** `test_blob_that_was_repaired_after_a_lost_batch_is_not_unused` in `tests/promises/test_salvaged_journal_gap.py`. It checks the double count, since the expiry takes too long.
