# One put with a wrong clock made later writes fail in every group

**Found by** an independent model tester of the clients.

**Symptom.** One put ran on a primary's machine while its clock was an hour ahead. After the clock was corrected, ordinary failovers ended about 20 puts with code 5, "too old", and 2 puts timed out without any fault.

**Cause.** That timestamp became its group's horizon, so the group expected later times than the others, which refuse such times. The client had one clock offset for all groups, and each refusal flipped it.
A write whose unanswered first attempt had the other groups' time could not be repeated.

**Failed attempt.** A separate offset for each group. An independent model tester of it stepped a gateway's own clock by 120 s: each group had to refuse once, and at a later failover 14 of 100 puts were the first of their group, and failed.

**Fix.** The offset stays shared, and the time that a group has stated remains a lower bound for that group, measured on the steady clock. So a group that is ahead changes the shared offset only once.
Lowering the horizon is no option, since a forgotten write could be applied twice.

**Cost.** 16 bytes for each group that has refused a timestamp.

**Still open.** An independent model tester of the fix got code 5 for 1 or 2 of 57 puts in a failover directly after that one change of the offset. From one refusal the client cannot tell
whether its own clock is behind or the group is ahead. A refusal that stated the node's clock too was not built: after all clocks step back, every busy group is ahead of its
node, and each would have to refuse once, as in the failed attempt.

**Tests.** `tests/s3/test_failover_after_clock_error.py`, `tests/s3/test_failover_after_gateway_clock_step.py`.
