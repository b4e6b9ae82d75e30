# Groups with lost payloads starved the recovery of other groups

**Found by** an independent model tester, by reading. A model developer repeated it on real processes: beside such groups, a node did not pull 1 MB of another group in 40 s (P50).

Each sweep repeats the pass of a group that lacks payloads, also if no live node has them.

| Cause | Fix |
|---|---|
| Requests counted against the throttle in full, although their replies were empty | Both nodes refund the bytes that the source lacks |
| A source sent the damaged blocks of a blob again in each pass, since only the receiver verified them | For recovery, it verifies a blob that it knows to be incomplete |
| A group with a failed voter always came first | A pass loses that priority when a batch is denied, until its next repair |

A delay between passes was rejected, since it would also delay the pull from a holder that returns.

The first version refunded the whole request. An independent model tester showed that the keys in denied requests then took 41 MB/s under a throttle of 0.1 MB/s. The messages themselves now stay charged.

**Cost.** None.

**Tests.** Those with lost payloads in `tests/promises/test_recovery_fairness.py`, and `tests/promises/test_throttle_of_denied_pulls.py`.
