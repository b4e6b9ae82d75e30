# A deleted key's time goes back after a clock step of over 15 minutes

**Found by** the independent model tester who recorded requests against the promises. A key is written and deleted, its tombstone is purged, the nodes' clocks step back an hour, and the key's next put gets an earlier time.

**Cause.** A group's [time floor](../group-clock.md) stands for all purged tombstones, and was ignored if it leads the clock by over 15 minutes.

**The difficulty.** A node alone cannot tell "my clock is now an hour behind" from "my clock was an hour ahead". In the first case the floor must count. In the second it would date every new key of the group ahead, for years after a clock that was years ahead.
These options were worked out; none was built.

| Option | Obstacle |
|---|---|
| Always honour the floor | One primary with a wrong clock misdates its groups for good, and catch-ups spread that |
| A floor for each hash bucket | A node that purges under a wrong clock raises all buckets within minutes |
| Keep each tombstone that leads the clock, and always honour the floor | Exact if the clock is right at the purge. A node that is ahead still purges, and one that is behind keeps every tombstone, since a purge never returns to an index. |
| The same, judged by the lower of the node's clock and the monitors' at its boot | Misdates keys only if both were ahead. It needs a purge that revisits kept tombstones, or a monitor that is behind fills disks. |

Judging by the request's timestamp of rule D fails too: a client adopts the time of a group that was once ahead.

**Fix.** A second clock decides. A write carries its client's own wall clock, and the floor counts unless it leads both clocks. A gateway's clock is within 15 minutes of its user's, or it would refuse the signature.
A time that leads the node's clock is no longer dropped, at a purge or in a catch-up, but kept as a second floor.

**No fix is possible if the clients' clocks step back too.** Take one run whose clocks are all right and then an hour behind, and one whose clocks are all an hour ahead and then right. Every process sees the same in both.
The purged keys must get the old time in the first, and all other keys the new time in the second. Telling these keys apart takes [space for each purged key](s3-time-decreases-after-purge.md).

**What remains.** There is one leading floor. If it holds the time of a clock that was far ahead, it hides a lower one until real time has reached it.

**Cost.** From cluster version 4, about 10 bytes in each request of a delete, a batch or a put with `.time`, and none in the log. One more lookup in memory for a put of a new key. Not timed.

**Tests.** `test_time_of_a_purged_tombstone_outlives_a_step_of_an_hour`, `test_tombstone_of_clocks_that_were_ahead_misdates_no_key`, `TimeFloorTest`.
