# Recovery stopped after its link dropped to 10 Mbit/s

**Found** as a lead; a model developer reproduced it.

**Symptom.** A new disk had recovered about 200 of 400 MiB when its link was limited. It then stored nothing for the last 35 s of the observation, with objects of 4 MiB and of 16,000 bytes.

**Cause.** Requests of 1 MiB timed out, and their late replies were discarded. Only a timely reply could reduce the node's window, which sets the size of a request.

**Fix.** A timeout during which bytes arrived from the source reduces both windows to one request. A silent source still reduces only its own. The replies in flight, up to 16 MiB, are wasted once.

**Still open.** With objects of 16,000 bytes the same run stored nothing for 25 s with the fix. The cause is not known.

**Test.** `tests/promises/test_recovery_progress.py`, for large objects.
