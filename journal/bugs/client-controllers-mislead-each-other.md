# A paused client recovered slowly, a backlog waited beside idle nodes, and shedding came too early

**Found by** independent model testers of the slowest requests and of the documents.

**Symptom, cause, failed attempts and cost** are in [one-load-controller.md](../one-load-controller.md).

**Fix.** One controller replaces the window, the backlog's pacing and the load shedder.

**Tests.** In `src/client/flow_control/admission_control_test.cc`: `PausedClientWaitsAboutAsLongAsAnIdealQueue`, `ClientThatSeldomRunsStillNoticesCongestion`, `BacklogWaitsAboutAsLongAsInAnIdealQueueAfterCapacityAndLatencyRise` and
`BusyThreadShedsOnlyWhatCannotStartBeforeItsTimeout`.
