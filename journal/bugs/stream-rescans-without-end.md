# A change stream rescanned without end

**Found by** an independent model tester of the clients and connectors.

**Symptom.** With a retention of 1, 64 groups, 2,000 overwrites a second and a consumer of 6,000 lines a second, `changes` had not ended after 100 s and 296 rescans.

**Causes and fixes.** A voter defers its purges only while it serves a page of the scan every 5 s.

| Cause | Fix |
|---|---|
| A scan counted as finished at `start_index`, and went to the end of the queue | It is scanning until it is complete, and goes first wherever it is queued. Index servers use the same test. |
| A voter whose status was older than its own last page was no source, so the scan paused, or moved to a voter without a deferral | The scan stays with its voter until a request fails |
| Groups that were already current took turns with the others, and rescanned | They wait until no pending group needs a page |

The first fix alone passed the new test in 67 s, but failed the tester's script. With all three the script ends after 28 s, for 27 s of output, and the test allows only two lines for each key.

**Cost.** None measured ([times](stream-drops-late-replies.md)). If 16 groups each get writes faster than the consumer reads them, the others wait.

**Test.** `test_slow_consumer_scans_many_groups_with_a_short_retention`.
