# Recovery stopped after its link dropped to 10 Mbit/s

**Found** as a lead; a model developer reproduced it.

**Symptom.** A new disk had recovered about 200 of 400 MiB when its link was limited. It then stored nothing for the last 35 s of the observation, with objects of 4 MiB and of 16,000 bytes.

**Cause.** Requests of 1 MiB timed out, and their late replies were discarded. Only a timely reply could reduce the node's window, which sets the size of a request.

**First fix.** A timeout during which bytes arrived from the source reduced both windows to one request. With objects of 16,000 bytes the node still stored nothing for 28 s, and then went on:
the 16 MiB in flight were discarded, and each batch that timed out was also requested from the second source, outside the window. 32 MiB take 27 s on that link.

**Fix.** An overdue request waits, for up to 64 s, while bytes arrive from its source, and reduces both windows. So its reply is stored, and is not requested twice. A silent source still times out, and reduces only its own window.
A first version demanded bytes within the last second, and failed 2 of 3 runs: the two sources starved each other for 2 s. The limit is 5 s, and a late reply counts as well as a partial one.

**Cost.** A source whose disk hangs while it saturates the link with other messages delays a pull for longer than 1 s, and one that pauses inside a reply for 5 s or until it is marked down.

**Tests.** `tests/promises/test_recovery_progress.py`.
