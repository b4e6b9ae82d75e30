# In a gateway without CPU time, gets waited for seconds behind DeleteObjects

**Found by** an earlier model tester, as a known issue.

**Symptom.** Beside 40 requests of 1,000 keys a second, a gateway that ran a tenth of the time answered a get after 6 to 10 s.

**Cause.** Each request started all its deletes at once, so one batch of the event loop took seconds, and a get needs several batches. The missing load shedding, which the known issue blamed, was not the cause.

**Failed attempt.** A share of the client's window for reads passed the test in one of four runs. It does not shorten the batches.

**Fix.** The keys start through the fair queue, 128 in a batch. The longest get took 0.26 s in three runs, and nothing was refused.

**Cost.** None: [34 to 37 ms for 1,000 keys](../one-load-controller.md#results), against 37 to 39.

**Test.** `tests/s3/test_overloaded_gateway.py`, which no longer accepts refusals in place of fast gets.
