# A change stream rescanned without end

**Found by** an independent model tester of the clients and connectors.

**Symptom.** With a retention of 1, 64 groups, 2,000 overwrites a second and a consumer of 6,000 lines a second, `changes` had not ended after 100 s and 296 rescans.

**Cause.** A scan counted as finished at `start_index`, although the cursor still had to read the writes since. The group went to the end of the queue, its voter's deferral of purges lapsed after 5 s, and rule F3 restarted it.

**Fix.** A cursor is scanning until it is complete, which is also how long the voter defers. Such a group goes first wherever it is queued, also after a failed request. Index servers use the same test.

**Cost.** None measured ([times](stream-drops-late-replies.md)).

**Test.** `test_slow_consumer_scans_many_groups_with_a_short_retention`.
