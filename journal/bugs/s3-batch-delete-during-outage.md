# DeleteObjects failed the keys of available groups

**Found by** an independent model tester of the clients. With two nodes down, 538 of 759 such keys got `ServiceUnavailable`.

**Cause.** A batch deletes 32 keys at a time. Once 32 waited for unavailable groups, no later key started.

**Fix.** A larger batch first reads one key of each group, and deletes those last whose groups do not answer within 0.2 s. Starting all keys
at once would need megabytes for each request. A model tester of that fix blocked a batch with groups that serve only reads, so a free task
now goes to the group with the fewest running ones.

**Failed attempt.** A fixed share of the tasks for each group deleted a slow group's keys one at a time. Another model tester saw that time out.

**Open.** 32 groups that serve only reads still hold up a batch. That case is expected to fail.

**Cost.** One more read for each group of a batch with over 32 keys.

**Tests.** `tests/s3/test_batch_delete_during_outage.py`, `tests/s3/test_batch_delete_beside_hung_disks.py`, `tests/s3/test_batch_delete_limits.py`.
