# Outages and crashes of release 0244dab that redesigns removed

Independent model testers found these, the first by reading.

| Bug | Cause and fix | Test |
|---|---|---|
| A key over 65,535 bytes aborted a node; a listing copied its prefix for each group; damage reports had no bound; tags overflowed | [message-validation.md](../message-validation.md) | `MessageValidationTest`, `OverloadTest.FewDamageReportsAreVerifiedAtOnce`, `FirstTagTest` |
| All replicas exited together at the descriptor limit | [node-budget.md](../node-budget.md) | `DescriptorLimitTest`, `TransportTest.ReservesHalfOfTheDescriptorsForOtherRoles` |
| Slow clients grew nodes until all replicas aborted | [node-budget.md](../node-budget.md) | `TransportTest.ClientsThatDoNotReadShareTheBudgetAndLeaveRoomForAnother` |
| Listing millions of deleted keys stalled nodes | [listing-steps.md](../listing-steps.md) | `DataServiceTest.AListingCrossesTombstonesInSeveralPolls` |
| A node joined although its peers could not reach its address | [address-check.md](../address-check.md) | `tests/cluster/test_address_check.py` |
| Read leases could give stale reads on a suspended machine | They [depended on clocks](../reads.md), and were removed | None |

The finders' scripts for the next ones fail on 0244dab, and passed on real processes of commit 6bc2c97, in one run each unless stated.

| Bug | Cause on 0244dab | Now | Test |
|---|---|---|---|
| Recovery over 100 Mbit/s never ended | A fixed window queued for longer than the timeout, and late replies were discarded | The [window follows the delay](../recovery-pacing.md). 200 MB take 16 s, and 201 MB on the link. | `RecoveryLinkTest` |
| Under `throttle 2MB`, large objects recovered at 3% of it | Each attempt was charged the whole blob, and failed at its second chunk | Each chunk is paced. 64 MB take 32 s. | `RecoveryLinkTest.LimitHoldsInEveryShortInterval` covers the pacing |
| Listings with large metadata stalled nodes | One scan copied and sorted 120 MB on the event loop | A scan runs [in steps](../listing-steps.md), and keeps 1 MiB. Six listings cause no down mark. | None with large metadata |
| A listing with a round trip of 300 ms timed out while a node regained its primaries | Each moved group discarded its node's request | It takes 4.6 and 5.8 s, against 4.7 and 4.1 s without moves. Which change fixed it was not traced. | `ListTest.FollowsMovedPrimaries` covers a move, without the delay |
| Draining a node with a slow disk ended its process | A queued blob was renamed into a directory during its removal, and `ENOTEMPTY` counted as an I/O error | `RemoveTree` logs that error and leaves the directory | None |
