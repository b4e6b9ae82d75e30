# `bench` reported a clean cluster before the down mark

**Found by** repeating the gate under load, in `test_report_describes_a_failure_and_a_rejoin[pipelined]`.

**Symptom.** A kill had `time_to_clean_s` 0.065, although the map showed it only after 307 ms and the node stayed down.

**Cause.** The report took the first clean sample after an unclean one. An unrelated new term had made the cluster unclean just before the kill, and it became clean before the failure was detected.

**Fix.** Clean samples before the map shows the fault do not count.

**Test.** `ReportTest.CleanStateBeforeTheDownMarkEndsNoFault`.
