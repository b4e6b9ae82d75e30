# Healthy nodes stayed full without any object

**Found by** a model developer, as a lead, and repeated on real processes in 3 of 4 runs. Three nodes of 10 MB took puts and deletes of keys of 2,000 bytes, and then refused puts for good.

**Cause.** One follower reached its write limit and began a catch-up. Only appends raised its purge horizon, so it kept tombstones that the others had purged, and had no space for the records that it lacked. As a voter, it held the horizon of the others.

**Fix.** Each page of a catch-up raises the member's horizon to that of its source, up to its own commit index. The last page did that already.

**A second case.** A voter with less space than the others could be unable to hold the tombstones after its commit index. It stayed behind, and nobody purged them.

| Option | Verdict |
|---|---|
| Make it a learner | [Was undone](stuck-voter-causes-epoch-loop.md) |
| Let the horizon pass it, and have it erase unlisted records without giving up its position | Not built. It changes a safety rule, and a voter of 0244dab would give up its position. |
| Omit the tombstones of keys that it lacks, and raise its own horizon past them | First rejected, since that horizon could pass the commit index of another voter, which no page tells. [Built](../space-credits.md#omitted-tombstones) once the appends told it. |

**Cost.** None.

**Tests.** `WriteLimitTest.FollowerPurgesTombstonesWhileItSkipsPuts`, and `tests/cluster/test_tombstone_purge.py`: its first test is a long scenario, and its second shows the second case.
