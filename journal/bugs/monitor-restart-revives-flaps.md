# A restart of the monitors revived old flap counts

**Found by** an independent model tester of the core.

**Symptom.** A node that had been up for over 10 minutes waited 400 s for its primaries after one restart, if the monitors had restarted just before.

**Cause.** The stored count was reset only at the next failure, by a timer that restarts with the monitor.

**Fix.** The leader stores the reset when the 10 minutes have passed. That costs one epoch.

**Test.** `PolicyTest.ARestartOfTheMonitorsRevivesNoForgottenFlaps`.
