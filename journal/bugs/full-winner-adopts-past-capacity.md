**Failed attempts.** Evicting only with the credit of urgent work changed nothing; the series of 64 runs is of that attempt. The successor could refuse the offer, as one with a hung disk does, but the offering voter then acknowledges nothing until a monitor starts a term, which can take a second.
Adopting records without their payloads saves only a third here, and a peering takes an uncommitted entry without its payload for damage.

**Fix.** A winner without credit for new payloads answers with a ballot of its own, to the voter with the later log, as a log-only winner does. That voter has nothing to adopt. An offer is safe at any time, so no model changes.
The check precedes each message of the adoption, so a store passes that credit by at most 256 KiB. An appointed primary still adopts, since the monitors prefer voters with space.

**Cost.** One more message in a takeover whose successor is full and behind.

**Tests.** `CreditTest.FullWinnerOfABallotAdoptsNoLog`, and `test_replica_stays_within_its_capacity[true]`.
