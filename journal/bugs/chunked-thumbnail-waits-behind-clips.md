# A chunked thumbnail waited behind clips for memory

**Found by** an independent model tester of the clients.

**Symptom.** A put of 4 KiB without a length got `SlowDown` at its timeout.

**Cause.** An unknown size reserved 7.25 MiB among the large requests.

**Fix.** `RequestBody::Prefetch` reads up to 128 KiB in a class of its own, through the connection's small buffer. A body that ends there has a known size. A longer one keeps its prefix reserved while it waits; nothing that it waits for needs that class.

**Cost.** The gateway's CPU time for a chunked put of 4 KiB fell from 91 to 126 µs to 65 to 88 µs. For 4 MiB it rose from 9.7 to 11.1 ms to 10.7 to 13.8 ms, on a loaded machine. Thumbnails still wait if the prefixes of waiting chunked clips fill 1/32 of the budget.

**Test.** `test_chunked_thumbnail_does_not_wait_behind_clips`.
