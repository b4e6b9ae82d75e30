# A deleted key's time goes back after a clock step of over 15 minutes (open)

**Found by** the independent model tester who recorded requests against the promises. A key is written and deleted, its tombstone is purged, the nodes' clocks step back an hour, and the key's next put gets an earlier time.

**Cause.** A group's [time floor](../group-clock.md) stands for all purged tombstones, and is ignored if it leads the clock by over 15 minutes.

**Why it is still open.** A node cannot tell "my clock is now an hour behind" from "my clock was an hour ahead". In the first case the floor must count. In the second it would date every new key of the group ahead, for years after a clock that was years ahead.
These options were worked out; none was built.

| Option | Obstacle |
|---|---|
| Always honour the floor | One primary with a wrong clock misdates its groups for good, and catch-ups spread that |
| A floor for each hash bucket | A node that purges under a wrong clock raises all buckets within minutes |
| Keep each tombstone that leads the clock, and always honour the floor | Exact if the clock is right at the purge. A node that is ahead still purges, and one that is behind keeps every tombstone, since a purge never returns to an index. |
| The same, judged by the lower of the node's clock and the monitors' at its boot | Misdates keys only if both were ahead. It needs a purge that revisits kept tombstones, or a monitor that is behind fills disks. This is the one to try. |

**Test.** `test_time_of_a_purged_tombstone_outlives_a_step_of_an_hour`, which is expected to fail.
