# An index server's interrupted copy never ended after a restore

**Found by** `tests/promises/test_consumer_campaign.py`, in 1 of 25 rounds. An index server was killed after a snapshot, and missed a split, a restore and a `declare-lost`.
After its start 2 of 4 groups were current, 3 after 47 s, and the last one not after 120 s. Listings then go to the nodes, so no answer was wrong.

**Cause.** A restored log may have a lower term *and* a lower index than the cursor's `source`. Its pages then look like those of a lagging voter, and only a pair of voters can show that the history is gone (rule F7).
`SliceFollower` checked only the pairs that its cursor covered, and a cursor in the middle of a copy covers none. So the group stayed omitted until new writes passed the old index. With a short retention of tombstones, a server copies often.

The state of the failed round was not kept, and 20 directed rounds with its steps passed. The cause was found by reading, and explains the group that recovered by itself. A test that kills the server during a copy shows the same symptom in each run.

**Fix.** Each reply to a poll checks all pairs of its node, whatever the cursor covers. Change streams already did, and lifecycle cursors have no pairs.

**Cost.** Up to two comparisons of statuses for each reply and group that is behind.

**Test.** `test_interrupted_copy_ends_after_a_restore_to_a_lower_term`.
