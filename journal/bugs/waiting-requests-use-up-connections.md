# Requests for an unavailable group made a gateway close all new connections

**Found by** an independent model tester of the clients.

**Symptom.** With TLS and a limit of 1 GiB, 930 waiting gets made the gateway close every new connection, also for `/_ready`.

**Cause.** A waiting request left `--max-connections`, but kept its connection's memory and descriptor, whose limits were lower.

**Fix.** While over 7/8 of the connections that those allow are open, the watchdog cancels the waiting requests beyond half of them, and closes their connections.

**Cost.** Those requests fail after 0.5 s instead of at their timeout. Each accept locks the budget once more.

**Test.** `test_waiting_requests_leave_memory_for_new_connections`.
