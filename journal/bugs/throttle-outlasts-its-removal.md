# `throttle 0` did not lift a low throttle

**Found by** an independent model tester of the operator's tools. After `throttle 1KB` and then `throttle 0`, 40 copies were still missing a minute later.

**Cause.** The pacer turned each request's bytes into a point in time, at the rate of that moment, and nothing recomputed it.

**Fix.** The debt remembers the operator's limit under which it was charged, and shrinks in proportion when that limit is raised. A lowered limit applies to the next request.

**Test.** `tests/cluster/test_throttle.py`.
