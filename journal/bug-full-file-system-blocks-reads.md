# File systems that another program had filled stopped listings and a start

**Found by** independent model testers of the store, of all promises and of the others' leads.

**Cause.** A listing waited for the last entry of each group, which a full disk never commits. A start journaled the release of each unpublished blob, and waited for that sync.

**Fix.** A listing waits only for the newest entry with its prefix. A start drops those blobs in memory, since every start finds them again.

**Limit.** A get or listing of a key with an uncommitted write still waits, since another client may have read that write, and so does a group that needs a new term.

**Tests.** `WriteLimitTest.ListingWaitsOnlyForUncommittedWritesOfItsPrefix`, `SpaceTest.StartJournalsNothingForUnpublishedBlobs`.
