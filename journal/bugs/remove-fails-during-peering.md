# `remove` failed directly after `safe-to-destroy` had succeeded

**Found by** a model tester, as a lead.

**Cause.** Both commands need all groups available. `safe-to-destroy` waited for that until its timeout, but `remove` failed at once with code 2, also for a group that was only peering, or not yet reported to a new leader.

**Fix.** `remove` waits too.

**Cost.** During a lasting outage it fails after its timeout, with code 4.

**Test.** `tests/promises/test_remove_beside_unavailable_group.py`.
