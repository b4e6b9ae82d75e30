# Transient read errors in a run file and an old segment lose payloads

**Found by** an independent model tester of the check before a salvage. On all three nodes, a range of one run file and a segment before the checkpoint were unreadable during a start.
After the errors had ended, gets of 3 to 30 of 500 small objects gave code 8, although no byte on disk had changed (P1, P8).

**Cause.** If the index loses entries only in the key space `kByKey`, the salvage rebuilds the records from `kByIndex`, without the locations of their payloads. No group is damaged, so the start asked no other voter.
The scan that finds those locations skipped the unreadable batches, and the checkpoint committed the records as missing. `PayloadRestorer` needs a location.

**Fix.** If the salvage has lost locations and a segment is unreadable, the start runs the [check of all groups](read-errors-during-replay.md) after the scan and before the checkpoint. It can only fail a start that succeeded before.

**Cost.** A node with both kinds of damage does not start while that check fails, even if the scan has found every payload. Each refused start counts a boot.

**Test.** `tests/promises/test_unlocated_payloads.py`.
