# A relayed get times out without monitors and its primary

**Found by** an independent model tester of the recovery fixes. Only a former member held an object. All monitors and the primary were killed during its download, which then timed out in 3 of 5 runs (P13).

**Cause**, by reading. Only a primary [relays such reads](former-member-is-no-source.md), and a running download starts no takeover. After a put, which starts one, the get succeeds.

**Open.** No fix has been tried. Relays by all voters could [flood the holder's link](relay-floods-slow-link.md), so the download should ask for the takeover.

**Test.** `tests/promises/test_relay_without_primary.py`, which is expected to fail.
