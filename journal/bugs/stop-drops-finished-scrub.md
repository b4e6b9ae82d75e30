# A stop dropped the end of a scrub

**Found by** a run of the gate, in `DamageTest.FinishedScrubCoversTheRecordsOfItsStartAcrossARestart`.

**Symptom.** The scrubbed index was 0 after a restart. In a node, the next start repeats the end of the pass.

**Cause.** The write of the cursor is queued for the maintenance thread, and the store's destructor drops queued tasks. A cursor file whose creation takes 100 ms reproduces it.

**Fix.** The destructor writes the cursor if a write was dropped. That is at most one unsynced write for each stop.

**Test.** `ScrubCursorTest.StopKeepsAPassWhoseWriteIsQueued`. The test that found it is unchanged.
