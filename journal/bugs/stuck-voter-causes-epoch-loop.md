# A voter without space made the monitors commit five epochs a second

**Found by** an independent model tester of the fixes for full stores, who kept one voter's file system full.

**Cause.** One of [those fixes](full-replica-deadlocks.md) had the primary drop a voter that could not catch up for 30 s. But the monitors change the voters of no settled row (rule E). Each refusal raised the row's version, and the
primary asked again. The unit test passed because its monitor lacks that rule.

**Fix.** The drop is undone, since it never took effect on a settled row. Relaxing the rule would change which nodes can witness a restored etcd. So such a voter still keeps the others from purging tombstones.

**Tests.** `WriteLimitTest.StuckVoterAsksForNoChangeOfItsRowAndReturnsWhenItHasSpace`, which replaces the test of the drop, and the long scenario `tests/promises/test_stuck_voter.py`.
