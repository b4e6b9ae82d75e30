# Two commands failed beside a routine new term

**Found by** repeating the gate under load.

| | `ok-to-stop` | `declare-lost` |
|---|---|---|
| Case | `test_stop_of_joining_nodes` | `test_nodes_are_destroyed` |
| Symptom | It refused three nodes without any group: `2 groups would keep fewer than 2 complete live voters` | `group 50 has changed since it was inspected; try again`, after the confirmation |
| Cause | A handoff of two primaries fell between the fresh reports and the query. A group counts as unavailable until its new primary reports. | The monitors leave a failed primary's groups to a ballot for 1 to 2 s, and then start a term. A new term voids a reviewed plan, since the group may have served. |
| Fix | If only such reports are missing, and two voters would remain, the monitor answers `unavailable`, so the command repeats its query. After 8 s without the report it refuses as before. | The plan is shown once each of its groups that has a live voter has a live primary, or at the timeout |
| Cost | A refusal for a group that has just begun to peer comes up to 8 s later | Up to 2 s right after a failure |
| Test | `AdminTest.OkToStopAwaitsTheReportOfANewTerm` | `tests/cluster/test_declare_lost_after_ballots.py`, which failed 3 of 4 runs without the fix |

Neither fix approves anything on other evidence than before.
