# The mirror retried a healthy object only after all unavailable ones

**Found by** an independent model tester of the fix in [mirror-stall.md](mirror-stall.md). With 100 objects of unavailable groups at the target, a pause of the source's gateway for 5 s delayed 8 other objects by over 120 s.

**Cause.** All retries and verifications shared one queue, oldest first, with 16 threads. An unavailable object holds one for 50 s.

**Fix.** That queue stays, for objects that need the long timeout. A task that is due there and gets no thread is also attempted with the timeout of 3 s, on 32 threads for small objects and 8 for large ones. The newest failure goes first, and the interval is half the time since the task's first failure, so the load of a backlog decays. Such an attempt begins with a head of the target's key, so that an unavailable key gets no further write with an unknown outcome. It does not move the task in the first queue.

**Rejected** (by reasoning). Reordering the one queue: its threads would still be held for 50 s. The fewest failures first: an object that has failed a few times during a restart would wait until the whole backlog had failed as often.

**Remaining.** A retry waits for tasks that failed after it, at about 10 small ones a second. An object that needs the long timeout waits for the backlog. After a restart the backlog keeps its order, and each task is due once.

**Cost.** Three more SQLite statements for each attempt, and a third version of the tables. A first copy of 1,000 objects of 1 KB takes 7.8 to 10.0 s, and took 7.7 to 9.8 s (3 shared cores, 3 alternating runs). Beside a backlog, 40 more threads can hold objects in memory.

**Test.** `test_retry_and_verification_pass_a_backlog_of_retries` in `tests/s3/test_second_site_queues.py`.
