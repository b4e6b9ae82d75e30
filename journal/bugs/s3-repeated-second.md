# A replacement in a repeated second got 304

**Found by** model testing of [s3-not-modified-after-clock-step.md](s3-not-modified-after-clock-step.md).

**Cause.** The primary compared microseconds and HTTP compares seconds, so a clock that had caught up within the old version's second
counted as ahead of it.

**Fix.** A version always gets a later second than one from an earlier interval. Intervals now also end with each second of the wall clock;
otherwise this rule would date hot keys in the future under a steady clock.

**Cost.** A new primary cannot know the age of the previous version. A key that is written on both sides of a failover within one second is
dated up to a second ahead, until its writes pause.

**Test.** `tests/s3/test_repeated_second.py`, `ModificationClockTest.HotKeyFollowsASteadyWallClockUntilItRepeatsASecond`.
