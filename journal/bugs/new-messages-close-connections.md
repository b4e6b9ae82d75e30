# Upgraded monitors made nodes of fda548c close their connections

**Found by** an independent model tester of the operator's tools. While a monitor was down, those nodes kept losing their map subscriptions, and one `wait-clean` timed out.

**Cause.** Five message types were added after that commit under a feature bit that it already sets.

**Fix.** They have a bit of their own, and the transport drops them if the receiver lacks it.

**Cost.** Until both ends are upgraded there are no relays, handovers or reports of copy lag between them, as in that commit. A message that is queued before the handshake can still close one connection.

**Test.** `tests/cluster/test_upgrade_from_fda548c.py`, which runs only if `KASKADE_FDA548C_BINARY` is set.
