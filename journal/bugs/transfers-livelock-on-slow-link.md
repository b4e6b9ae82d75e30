# Transfers and listings never finished on a slow link

**Found by** an independent model tester of the clients; the listing by an independent model tester of all promises.

**Symptom.** 21 of 24 puts that shared 100 Mbit/s timed out, and so did one get on 2 Mbit/s. A listing whose replies took 2.5 s called a group unavailable.

**Cause.** Only a whole message counted as progress. Timers then queued the window again behind its first copy, and late replies were discarded.

**Fix.** The transport tells from `TCP_INFO` when bytes last moved on a connection. While they move, a transfer repeats chunks only within the resend budget, and its timeout does not run; a listing neither
repeats its request nor counts silence. Late replies count. Once one node has sent 64 replies during a wait, the link is not the cause, and the timers apply again.

My first version asked only about the overdue node's connection. On 1.5 Mbit/s the chunks of an earlier path starved it, and the repetitions cascaded. A transfer now asks about all of its connections.

A model tester of this fix then found that one node with a slow link held up puts for up to a minute once the budget was spent. The client now remembers whether each node took its latest chunk
within the lag timeout. A slow node goes last in a path, and is left without credit if a fast one is behind it.
The write that ends an upload could still time out behind repeated chunks, so its timeout also waits while those move.

**Cost.** The budget is still spent on a slow link, since the node may be the slow part: up to one more window at the start.

**Tests.** `tests/cluster/test_slow_client_link.py`, `tests/s3/test_slow_listing.py`; `*WhileBytesMove`, `GoesAroundASlowForwarderWithoutCredit`, `CountsRepliesThatArriveAfterARepetition` and `AcceptsTheLateReplyToAnyRequest` in `transfer_test.cc`.
