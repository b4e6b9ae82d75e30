# The rebuild after a lost index erased the payloads that garbage collection had moved

**Found by** an independent model tester of the core. The other two voters had the records and were still pulling, so those objects were lost.

**Cause.** A survivor has no term, so the salvage gives it term 0. The rebuild erased each record whose position the source did not list.

**Fix.** The rebuild keeps a record with term 0 if the source lists its key at its index, and the listed record takes over the payload if size and checksum match. A survivor of 0244dab has no checksum, and is verified in the background.
Such a record is installed on a full store too, and other nodes can pull its payload before the rebuild.

**Cost.** None.

**Tests.** `test_rebuild_keeps_the_last_payloads` in `tests/promises/test_salvaged_last_copy.py`, `SurvivorSalvageTest.InstalledRecordKeepsThePayloadOfItsSurvivor`.
