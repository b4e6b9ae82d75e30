# A primary purged tombstones although it was the only whole voter

**Found by** the simulator, in 1 of 100,000 new seeds (25155456112 at that time). It was not shown on real processes.

**How it showed.** A log-only stand-in became a target, and was promoted together with the next stand-in. The primary then purged past the applied index of every other whole copy.
Had it been lost next, the past member would have been behind the purge horizon, and could not have supplied the backfills.

**Cause.** The primary held the purge back beside a log-only voter only if the group had two voters. It took a third voter for a whole one.

**Fix.** It purges only while another voter has replied as a whole copy.

**Cost.** Tombstones stay until one of the two backfills ends.

**Test.** `LargeGroupTest.PrimaryPurgesNothingBesideTwoLogOnlyVoters`.
