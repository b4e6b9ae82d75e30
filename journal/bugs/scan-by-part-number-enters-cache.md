# A scan by `partNumber` entered the cache

**Found by** an independent model tester of the clients.

**Symptom.** Reading each part of 120 MiB once loaded 100 MiB into the cache.

**Cause.** Every part was predicted to start at offset 0, and so counted as a read of the first block.

**Fix.** Only part 1 has a predicted range. The others count at their real offsets.

**Cost.** A later part takes one more round trip, and reads its manifest from the nodes even if its bytes are cached.

**Test.** `test_scan_by_part_number_does_not_enter`.
