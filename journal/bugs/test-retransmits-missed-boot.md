# A test's monitor learned of the boot that it was meant to miss

**Found by** CI: `test_rebuild_by_stale_monitor.py` failed because `rebuild-map` refused, naming node 0's store as empty or damaged. It repeated in 2 of 42 runs under load.

**Cause,** from the monitor's log and the timing. The test ends its partition about 3 s after it began, when the kernel retransmits what the killed processes had sent. The monitor then knows the missed boot, and detects the rollback.
That refusal is correct, and loses nothing.

**Fix,** in the test. It accepts exactly this refusal. Its faults, its timing and its assertion for a rebuild that lists no group are unchanged.
