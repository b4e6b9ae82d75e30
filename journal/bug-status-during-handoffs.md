# `status` calls serving groups unavailable while primaries move

**Found by** an independent model tester who followed earlier leads. After a drain, with no fault, 27 of 642 calls listed unavailable groups. A put to each of those succeeded within a few milliseconds.

**Cause,** by reading. `FetchConfirmedReply` returns its second reply unchecked, and that one can show the next handoffs.

**Open.** No fix has been tried yet. `status` could report only the groups that both replies list, or apply `ReportTable::IsReportPending` as the metrics do.

**Test.** `tests/cluster/test_status_during_handoffs.py` is expected to fail.
