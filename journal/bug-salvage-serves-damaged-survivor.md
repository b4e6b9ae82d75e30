# After a salvage, `declare-lost` served damaged bytes

**Found by** a model developer, by reading, and repeated on real processes: `get` returned 4,096 zero bytes and exited with 0.

**Cause.** A survivor held no checksum. If its record was lost with the index, the salvage computed one from the bytes that it found.

**Fix.** The new operation 13 stores the writer's checksum with each survivor, and the salvage verifies it. A payload that fails is missing, and keeps its bytes.
A checksum for each batch would need no new operation, but one damaged payload would cost up to 95 others.

**Cost.** Up to 5 bytes for each survivor.

**Still open.** Older survivors cannot be verified without their records, so they are unreadable if the index and both other copies are lost. A model tester reproduced that with a payload that 0244dab had moved:
`get` exits with 8, although the segment holds the intact bytes. `tests/promises/test_salvaged_old_survivors.py` is expected to fail. No fix has been tried.

**Tests.** `tests/promises/test_salvaged_payloads.py`, `SurvivorSalvageTest`.
