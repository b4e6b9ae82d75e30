# A voter without space for its records formed no pair

**Found by** independent model testers of full disks, and again by a model reviewer of the tests, once puts [no longer waited](full-voter-stops-puts.md) for a full voter.

**Symptom.** After 6,000 puts beside a running node of 10 MB, one other voter was killed. Deletes and listings then failed, although two nodes ran. The [blobs of crashed clients](stalled-catch-up-keeps-unused-blobs.md) led to the same state.
Until that failure, the small voter kept the others from purging any tombstone, which a dead one does only until its eviction.

**Cause.** A catch-up takes its position only after a pass that has skipped nothing, and a voter acknowledges nothing without the position.

**Fix.** Such a voter becomes a [log-only copy](../log-only-voter.md) in place, under a permit from its primary (rule C, "A voter without space"). A stand-in with a former copy already had the state, the backfill and the rule for reads.

| Option or choice | Reason |
|---|---|
| Rejected: the monitors mark it down | The group then stops on the same second failure, and a node is full in all its groups but behind in only some |
| Rejected: drop it and promote it again by rule V | The voters of a settled row [do not change](stuck-voter-causes-epoch-loop.md), and after the failure that would need a monitor |
| Rejected: a range of missing indexes instead of a start | Two voters' ranges can come to overlap, and then neither could backfill the other |
| The permit rests on reports of whole copies | An index only grows, so a report of any age excludes a second log-only voter, without a lock. Followers learn the primary's index from its appends, for the case that it is the one that fails. |
| At once only if the group needs it, and otherwise after 30 s | Each step stores the group's request results on a full disk, and rule X ranks a log-only copy below a whole one |
| It keeps the last page's snapshot until the next append | Under load, a permit is always older than the newest skipped record |
| It purges tombstones, unlike a stand-in | Otherwise deleting everything would leave it full. It answers no pair read, and the backfill already refuses a page from before its horizon. |
| A crash between the state and the snapshot leaves it log-only at its old position | A stand-in gives up its position there, which a voter must not |

**Follow-up.** An independent model tester let the failed voter be evicted, killed the primary, and restarted the evicted node. The log-only voter could neither serve nor hand its term to a past member, so the group served nothing with one node down.
An evicted voter now keeps its vote beside such a voter. The price: if the small node fails too, the primary alone is no blocking set, and cannot promote a learner. `test_evicted_voter_returns_after_the_primary_has_failed` shows it.

A model developer's simulator run also found an older gap, in 1 of 24,000 seeds: a primary whose backfill had ended, but not durably, let the only other whole copy purge. It now waits for that sync.

The long test `test_released_blob_of_own_tail.py` showed that the step dropped the voter's unapplied entries, although the versions that replace them may be skipped. After the loss of both other disks such a key was absent instead of older.
The voter now first applies those that the source's history contains. That test had failed since eviction began, since its voter evicted the filler and then had space. It now keeps that voter alone in its rack, where it evicts nothing.

**What remains.** The permit is in memory. If both other nodes stop, one does not return, and the small one has been behind for under 30 s or has missed later puts, the group waits for the third node, as it would beside a dead one.
The same holds while the group has a learner, until that is promoted. After the failure the group takes no puts, since those need two voters with space.

**Cost.** While a voter is down or full, appends carry the primary's durable commit index. A voter that has skipped reads all of its group's records once it has space. Appends among three healthy voters are unchanged.

**Tests.** `test_one_failure_beside_a_smaller_disk` with the workload of before that fix, `test_blobs_of_crashed_clients.py`, `SkipPermitTest`, `spec/log_only.pml` with `SKIPS=1`, `spec/skip_permits.pml`, and a focus of the simulator.
