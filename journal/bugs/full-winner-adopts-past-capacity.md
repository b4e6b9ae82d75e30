# A full voter that wins a ballot passes its capacity (open)

**Found by** the gate, after puts [stopped waiting](full-voter-stops-puts.md) for a full voter. A node of 10 MB held 13.8 MB.

**Cause.** Such a voter now falls behind without an absence. If it then wins a ballot, it adopts the other voter's tail with its payloads, and an adoption needs no credit, since its size is bounded. On a small store that bound is several times the reserve, and each ballot repeats it.

| Beside other load | Stored bytes, MB |
|---|---|
| 184 runs in three series | Over 12.5 in 1, 9 and 9 of 48, 64 and 72; at most 23.2 |
| Without eviction, 64 runs (wrong guess: that eviction writes them) | Over 12.5 in 8; at most 17.6 |
| With `takeover = false`, 120 runs | At most 10.6 |

A trace of the store showed bursts of 1.3 MB in 3 ms while it had no credit.

**Not fixed.** Evicting only with the credit of urgent work changed nothing; the series of 64 runs is of that attempt. The successor could refuse the offer, as one with a hung disk does, but the offering voter then acknowledges nothing until a monitor starts a term, which can take a second.
Adopting records without their payloads saves only a third here, and a peering takes an uncommitted entry without its payload for damage.

**Test.** `test_replica_stays_within_its_capacity[true]` is expected to fail now and then. Its case without takeovers must pass.
