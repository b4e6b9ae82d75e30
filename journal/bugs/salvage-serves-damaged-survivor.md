# After a salvage, `declare-lost` served damaged bytes

**Found by** a model developer, by reading, and repeated on real processes: `get` returned 4,096 zero bytes and exited with 0.

**Cause.** A survivor held no checksum. If its record was lost with the index, the salvage computed one from the bytes that it found.

**Fix.** The new operation 13 stores the writer's checksum with each survivor, and the salvage verifies it. A payload that fails is missing, and keeps its bytes.
A checksum for each batch would need no new operation, but one damaged payload would cost up to 95 others.

**Cost.** Up to 5 bytes for each survivor.

**Tests.** `tests/promises/test_salvaged_payloads.py`, `SurvivorSalvageTest`.

## Survivors of release 0244dab

**Found by** an independent model tester. An older survivor cannot be verified without its record. With the index and both other copies lost, `get` exited with 8 although the segment held the intact bytes.
Cold survivors were never moved again, so that lasted for the life of the store.

**Fix.** After the upgrade, `SurvivorConverter` has garbage collection rewrite each survivor segment of 0244dab, which adds the checksums from the index. It converts one segment at a time, at the scrub's rate, and only while the store has
twice the reserve, twice that segment and the size of its index free. It needs no saved state: the old segments have the lowest IDs, so a start reads one batch to find that none is left.

**Regression.** The first version did not count the index. An independent model tester of it showed that 16-byte objects with 8,000 bytes of metadata added over 20 MB for a segment of 60 KB, so that a large put got the store marked full
(`tests/promises/test_survivor_rewrite_with_large_records.py`).

**Rejected.** A separate file of checksums would write less, but adds a format, and a second place that garbage collection must keep in step.

**Cost.** Each live byte of an old survivor segment is read and written once more, within about a week. The store gets format 4 with the first one.

**No fix is possible** if the index is lost before that rewrite. The record in the index then held the only checksum. A store with the intact payload, and one with a damaged payload whose writer had sent other bytes, have the same remaining files, so
serving the first means serving damaged bytes from the second. The salvage refuses both, and keeps the bytes in the segment.

**Test.** `tests/promises/test_salvaged_old_survivors.py`. The case that loses the index before the upgrade is expected to fail.
