# A large put failed although its group served

**Found by** an independent model tester of the clients, and an independent model tester of the others' untried leads. The get was a lead from reading.

**Symptom.** A `Put` that had run for longer than its timeout did not start again when its staged bytes were lost, nor a `Get` when its object was replaced. Uploads also gave up holders for good.

**Cause.** A restart needed the deadline of the request's start.

**Fix.** `RestartLimit` allows 5 restarts after that deadline, each with a new timeout. An attempt that has timed out itself is not repeated. Dropped holders had already become candidates ([surviving-uploads.md](../surviving-uploads.md)).

**Tests.** `UploadTest.PutRestartsAfterProgressForLongerThanItsTimeout`, `DownloadTest.GetRestartsAfterProgressForLongerThanItsTimeout`, `UploadTest.SurvivesWhenEachVoterInTurnLosesItsBytes`.
