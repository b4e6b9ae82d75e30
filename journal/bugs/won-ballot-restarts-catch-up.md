# Each ballot that a lagging voter won restarted its catch-up

**Found by** an independent model tester of the core. The successor had missed 300,000 puts, and the primary paused for 0.2 s every 4 s. It was not current after 73 s; without takeovers it needed 21 s.

**Cause.** Only a follower passed its suspended catch-up on. The winner of a ballot peers, and then hands its term over as a new follower. Besides, a catch-up was abandoned if its new source had applied less than the previous one, which is usual for a follower of a busy group.

**Fix.** A peering takes the suspended catch-up, continues it, and passes it on. A catch-up keeps a checkpoint for each of the last 256 applied indexes that its pages named, and returns to the latest that the new source has reached.
The pages through a checkpoint omit only records that were replaced by then. The later pages have installed records, so it requires the checkpoint's last request, which the new source must have, to be past all of them. The tester's case now takes 17 s.

Keeping the suspended catch-up aside while the peering starts its own was rejected. That one installs records of a source that the first has not checked, and a group whose primary has really failed would wait for the whole backlog again.

**Cost.** Up to 8 KiB for each running catch-up.

**Tests.** `ContinuesItsCatchUpAfterEachBallotThatItWins` and `CopyRepeatsOnlyThePagesThatANewSourceIsBehind` in `large_group_test.cc`.
