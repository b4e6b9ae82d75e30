# A download reported that its version was gone while nodes held it

**Found by** an independent model tester of the clients.

**Symptom.** Code 10 on a slow link.

**Cause.** A late source counted like one without the payload. The rework in [surviving-uploads.md](../surviving-uploads.md) waited 10 s for late nodes, but not for overloaded ones.

**Fix.** An overloaded holder counts as late. A download that cannot start again waits for late holders until its timeout. My first version also waited for a node that had left the group,
and was never asked again; 4 of 20,000 simulator seeds timed out.

**Tests.** `DownloadTest.ReplacedVersionIsNotGoneWhileAHolderIsOverloaded`, `DownloadTest.ReturnsToTheLastHolderOfAReplacedBlobAfterItsPingWasLate`.
