# Code 4 or 5 stood for damage, a wrong key or full disks

**Found by** an independent model tester of the clients, and an independent model tester of the others' untried leads.

**Symptom.** A get of an object with three damaged copies waited for its timeout. So did a wrong key beside two dead monitors, and a large put beside one full and one dead voter.

**Cause.** A download only changed its source. A rejection counted only from a majority of monitors.

**Fix.** A download reports `kCorrupted` once every voter, past member and target is up and has lacked the payload for 4 s, while reads find the version current. With a holder down it still waits.
A model tester of this fix got code 8 from nodes that could not open files; a read that merely fails is now answered with `kOverloaded`.
At its timeout, `Open` reports a rejection if no monitor accepted the key. The put had been fixed with [surviving-uploads.md](../surviving-uploads.md).

**Tests.** `tests/cluster/test_unreadable_copies.py`, `DownloadTest.ReportsALostPayloadOnlyIfEveryHolderLacksIt`, `MapCacheTest.RejectionByOneMonitorCountsIfNoOtherAnswers`, `UploadTest.FailsIfOnlyOneDiskHasSpace`.
