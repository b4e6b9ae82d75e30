# Refused requests bypassed the fair queue

**Found by** an independent model tester of the clients.

**Symptom.** Beside 1,000 connections with refused requests, a valid key fell from over 23,000 gets a second to about 1,000.

**Cause.** Authentication and validation failed before the request had a tenant and a turn.

**Fix.** Such a refusal takes a turn before its response: that of its access key, or of unsigned requests if it has none. `/_ready` still takes none, since its probes would keep the queue active beside a single key.

**Cost.** A failed PUT or POST that had read its body is charged twice. For 5 s after a refusal without a valid key, a thread limits its batches as it does for two keys.

**Test.** `S3ServiceTest.RefusedRequestsTakeTurnsWithThoseOfAnotherAccessKey`.
