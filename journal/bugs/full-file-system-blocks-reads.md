# File systems that another program had filled stopped listings and a start

**Found by** independent model testers of the store, of all promises and of the others' leads.

**Cause.** A listing waited for the last entry of each group, which a full disk never commits. A start journaled the release of each unpublished blob, and waited for that sync.

**Fix.** A listing waits only for the newest entry with its prefix. A start drops those blobs in memory, since every start finds them again.

**Limit.** A get or listing of a key with an uncommitted write still waits, since another client may have read that write, and so does a group that needs a new term. The latter is the probable reason why a listing of unchanged keys still timed out in 7 of 7 runs on a loaded machine.

**Failed attempt.** A primary answered with `pending_index` once its wait for the commit had timed out. Gets still failed in 2 of 4 runs. In the failed runs that were examined, the monitors had moved the primary while they marked the nodes as full one by one.
The write is then inherited, and no disk takes the entry of the new term that would decide it. Within one term, two followers that both lack the write already answer a get. The change was not kept.

**Tests.** `WriteLimitTest.ListingWaitsOnlyForUncommittedWritesOfItsPrefix`, `SpaceTest.StartJournalsNothingForUnpublishedBlobs`. `tests/cluster/test_reads_on_filled_disks.py` shows the open part, and is expected to fail.
