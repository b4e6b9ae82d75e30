# A restarted replica never caught up with a busy group

**Found by** an independent model tester of the core: with 600 concurrent creates and a delay of 10 ms, its lag was 791,276 entries after a minute.

**Cause.** A catch-up copied 128 records in each round trip, and the group changed more keys than that.

**Fix.** The source enlarges a page, up to 8 times, by the entries that it has applied since the previous one. Slowing the writes was rejected, since they would then wait for a slow disk.

That left two limits, which a model developer then removed:

| Limit | Fix |
|---|---|
| A page holds at most 1,024 records | A `CatchUpSeriesRequest` asks for up to 64 pages. After each, the source queues the request that the receiver would have sent, so the pages are those of an ordinary pass and no safety rule changes. The count doubles only after a round of under 1 s, so a slow link keeps single pages. |
| The log in memory must still start at the last page one round trip later, but holds 2 MiB | For 3 s the source keeps up to 32 MiB of the entries after a last page |

Larger pages were rejected, since each is one step of the event loop. So were requests with guessed cursors, which overlap where keys were overwritten.

With a round trip of 600 ms and 30,000 creates a second in one group, a replica now joins the log after about 9 s.

**Open.** The bound is now 64 pages in each round trip. An unlimited load of about 100,000 creates a second exceeds it at 600 ms, where payloads also arrive at only 13,000 a second.

**Cost.** A new message type, and that memory. It is sent neither to 0244dab nor to fda548c. The first version sent it to the latter, and an independent model tester showed that such a catch-up never ended.

**Tests.** `BusyGroupTest`, and `test_a_replica_catches_up_beside_thousands_of_creates_in_each_round_trip` in `tests/promises/test_copy_limits.py`.
`test_a_replica_catches_up_beside_unlimited_creates` is expected to fail, and does so with 45 s in place of its 5 s too.
