# A relayed get times out without monitors and its primary

**Found by** an independent model tester of the recovery fixes. Only a former member held an object. All monitors and the primary were killed during its download, which then timed out in 3 of 5 runs (P13).

**Cause**, by reading. Only a primary [relays such reads](former-member-is-no-source.md), and a running download starts no takeover. After a put, which starts one, the get succeeds.

**Fix.** After each round in which a holder has denied the payload, the download pings the primary, and asks for a takeover if that has failed. Relays by all voters could [flood the holder's link](relay-floods-slow-link.md).

**Cost.** One ping for each such round.

**Test.** `tests/promises/test_relay_without_primary.py`.
