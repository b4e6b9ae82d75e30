# Release 0244dab opened a directory whose survivors it cannot read

**Found by** an independent model tester of the core. Two nodes were put back on 0244dab during an upgrade, and one disk was lost. 7 of 20 keys were unreadable.

**Cause.** [Survivors with a checksum](salvage-serves-damaged-survivor.md) are a new operation, but did not raise the format version. The old garbage collection took their batches for damage, and dropped live payloads.

**Fix.** The first such batch raises the directory to version 4, which that release refuses.

**Cost.** A node cannot go back to 0244dab once it has moved a payload. A downgrade was not supported before either.

**Tests.** `test_downgrade_is_refused_after_garbage_collection` in `tests/promises/test_mixed_releases.py`, which replaces a test that demanded the downgrade, and `SurvivorSalvageTest.SurvivorsRaiseTheFormatVersion`.
