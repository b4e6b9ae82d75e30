# One put with a wrong clock made later writes fail in every group

**Found by** an independent model tester of the clients.

**Symptom.** One put ran on a primary's machine while its clock was an hour ahead. After the clock was corrected, ordinary failovers ended about 20 puts with code 5, "too old", and 2 puts timed out without any fault.

**Cause.** That timestamp became its group's horizon, so the group expected later times than the others, which refuse such times. The client had one clock offset for all groups, and each refusal flipped it.
A write whose unanswered first attempt had the other groups' time could not be repeated.

**Fix.** The client keeps an offset for each group. A group that it has not used yet starts with the latest offset learned. Lowering the horizon is no option, since a forgotten write could be applied twice.

**Cost.** 16 bytes for each group in use. A step of the client's own clock costs one round trip in each group, and not one in all. The first write of a client to a group that is ahead can still end with code 5, if it is unanswered.

**Test.** `tests/s3/test_failover_after_clock_error.py`.
