# After a salvage, `declare-lost` served damaged bytes

**Found by** a model developer, by reading, and repeated on real processes: `get` returned 4,096 zero bytes and exited with 0.

**Cause.** A survivor held no checksum. If its record was lost with the index, the salvage computed one from the bytes that it found.

**Fix.** The new operation 13 stores the writer's checksum with each survivor, and the salvage verifies it. A payload that fails is missing, and keeps its bytes.
A checksum for each batch would need no new operation, but one damaged payload would cost up to 95 others.

**Cost.** Up to 5 bytes for each survivor. Older survivors cannot be verified without their records, so they are unreadable if the index and both other copies are lost.

**Tests.** `tests/promises/test_salvaged_payloads.py`, `SurvivorSalvageTest`.
