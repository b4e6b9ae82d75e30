# A few unavailable objects stopped the mirror for minutes

**Found by** an independent model tester of the clients. With 24 objects of unavailable groups at the target, another object took 299 s.

**Cause.** Tasks ran in batches on 8 threads, and no line was read during a batch. Each of those puts took 100 s, and was due again after 10 s.

**Fix.** There are no batches. Lines are handled beside the attempts, under one lock that a thread releases only for its requests, and an attempt checks after its read of the source whether a line has outdated it. First attempts have a timeout of 3 s and their own threads: 64 for small objects and deletes, and 8 for large objects, whose upload begins with a head of the key. What fails there moves to 16 threads with a timeout of 60 s.

**Rejected.** Separate threads for retries alone: first attempts would still hold theirs for 50 s.

**Remaining.** New unavailable objects take 3 s of a thread each, so the others wait if over 21 small or 2.7 large ones arrive in a second. Later finds: [retries](mirror-retry-queue.md) and [parts](mirror-unavailable-parts.md).

**Cost.** None measured: a first copy of 1,000 objects of 1 KB takes 7.6 to 8.8 s instead of 10.7 to 10.9 s, and one of 12 objects of 20 MiB 3.2 to 3.5 s as before (3 shared cores, 3 alternating runs). Small objects can hold 512 MiB more memory, and a retry of a large one has twice as many threads.

**Test.** `test_unavailable_keys_stop_no_other` in `tests/s3/test_second_site_under_load.py`.
