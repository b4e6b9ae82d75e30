# `trust-disks` of 0.2.0 failed once the monitors were upgraded

**Found by** an independent model tester of backup, restore and upgrade. Operators' machines are upgraded last. After a power cut in between, the command exited with 8, `key 'unreported_nodes' not found`, and the groups kept waiting.

**Cause.** Groups are no longer held, so the monitors' status had lost two fields that the old command requires.

**Fix.** Below cluster version 3, which refuses that command, the status has both, empty. It costs nothing else.

**Test.** `tests/promises/test_trust_disks_of_old_release.py`.
