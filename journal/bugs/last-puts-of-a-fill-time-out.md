# The last puts of a fill timed out

**Found by** a full test run. In 3 of 136 further fills of 32 MiB ext4 file systems with 128 KiB objects, up to 6 puts of one group waited for 60 s, and ended with
"too few voters have disk space; it may have been applied".

**Cause.** A full node loses its primaries, which interrupts their puts, and the next term may discard those entries. The new primary was full too, and refused each retry. Such a
refusal says nothing about the interrupted attempt, so the client retried until its deadline. The group was clean throughout.

**Fix.** After 4 s of refusals the client has the group settle the write, as it does for a lost blob: the primary commits a refusal under the request's ID, unless an attempt is in its log.
The put then ends with code 6, and is never applied.

**Failed attempts.** Two tests were changed to repeat or accept code 5 while they fill their cluster. Both are strict again.
The first fix answered once two voters had the refusal. An independent model tester destroyed those two, and `declare-lost` applied the put from the former primary's tail. The primary now answers only once every
member has the refusal and the row has no past member. That left [two cases](declare-lost-undoes-refusal.md).
The second fix committed the refusal even while a member was down. Another such tester showed that the put then waited for its deadline although space was freed. The primary now treats it as an ordinary put unless all members follow.

**While the former primary stays down**, code 5 is the only true failure. Nobody knows whether its tail has the put, and `declare-lost` must commit that tail, which may hold acknowledged writes.

**Cost.** A put with a lost attempt no longer waits for space beyond 4 s, like every other put. It takes one log entry. It still waits, and ends with code 5, if it is a large put,
if a member is down, is behind or has left, or if the primary runs 0244dab. `test_put_with_a_lost_attempt_is_refused_beside_a_paused_primary`, which is the first form of the test below, and
`tests/promises/test_interrupted_large_put.py` are expected to fail. The large put [was fixed later](large-puts-time-out-on-full-disks.md).

**Tests.** `test_put_with_a_lost_attempt_is_refused_by_full_stores` and `test_full_file_systems_can_be_emptied_and_filled_again` in `tests/cluster/test_full_stores.py`,
`tests/promises/test_settled_put_after_declare_lost.py`, `tests/promises/test_interrupted_put_after_freed_space.py`, and `WriteTest.GroupSettlesInterruptedWriteOnFullDisks`.
