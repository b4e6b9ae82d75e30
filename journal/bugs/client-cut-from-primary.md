# A client that was cut off from one primary could neither write to its groups nor list

**Found by** an independent model tester of the others' untried leads.

**Symptom.** Puts ended with code 5 and listings with code 4, in a clean cluster.

**Cause.** Only the primary runs those requests, and the voters rightly refuse to replace a primary that answers them.

**Fix.** After 0.4 s of silence the client sends a `RelayRequest` to another voter, which asks the primary under a tag of its own and returns the reply. To the protocol that is one more delayed attempt.
A takeover on the client's word was the alternative, but two clients with different cuts would move a group back and forth.
A model tester of this fix found that each refused connection to the primary made a listing discard its relayed request; only a disconnect of the relay does now.

**Left open.** With 100 ms of delay and large pages, 1 of 10 runs still failed, where 3 of 3 did before. By reading, the client cannot tell a relayed reply that takes over 2.5 s from a hung primary.
That is fixed in [listing-fails-before-its-timeout.md](listing-fails-before-its-timeout.md).

**Cost.** A new message, which needs this release on the client and both nodes.

**Tests.** `tests/cluster/test_client_cut_from_primary.py`, `WriteTest.GoesThroughAnotherVoterWhileOnlyThePrimaryIsSilent`; the simulator's partitions reach the relay.

## A failed attempt at the slow relayed listing

A trace showed that a relayed request takes ten times the injected delay. With 300 ms the listing fails in every run.
The attempt added 8 times the listing's fastest reply to the limit of 2.5 s, and waited for a first reply of another node. It passed a scripted test with relayed replies of 4 s, but failed 5 of 5 real runs at 300 ms, and was not kept.
An untested guess: with such a delay the other voters are suspects too, so `ChooseRouteToPrimary` finds no relay.
The guess was wrong: [listing-fails-with-long-round-trips.md](listing-fails-with-long-round-trips.md).
