# A replica that filled first deadlocked, or passed its capacity

**Found by** an independent model tester of the store. One node of three had a smaller disk, and used its last block, or 204 MB with `--capacity-bytes 20000000`.

**Cause.** Followers and catch-up stored the record of every committed put, whatever the space state.

**Fix.** They obey the [write limit](deletes-deadlock-full-store.md). A member that only waited would never reach the deletes behind the puts that do not fit. So it catches up instead, skips those
records, installs the ones that free space, and takes its source's position only after a pass that skipped nothing. The simulator injects each limit.

The first version caused three further bugs:

| Bug | Found by | Fix |
|---|---|---|
| A voter that had skipped 10 puts stopped its group when one other voter failed | An independent model tester of the fixes | Without two other live voters, a catch-up may use half of the maintenance reserve, or half of what another program has left |
| A stuck voter held the purge horizon, so tombstones as large as their objects never went | A test with empty objects | Open. Making it a learner [was undone](stuck-voter-causes-epoch-loop.md) |
| An overdue write made a stuck voter the primary, and its peering never ended | A test that failed in one of six runs | Monitors do not grant such a request, and a primary that has to skip records asks for its source instead |

**Open.** A voter that cannot hold even the records of its group is no replica. If one of the two others fails, the group commits nothing, deletes included, until that node returns or the
full one gets space. Storing the records anyway is the bug above.

**Cost.** Such a group has two copies, as before, and now also says so. A put that both followers lack space for waits a second before they take it.

**Tests.** `test_replica_that_fills_first_serves_again_after_deletes` and `test_replica_stays_within_its_capacity` in `tests/cluster/test_full_stores.py`, `tests/promises/test_full_voter.py`, `WriteLimitTest`.
