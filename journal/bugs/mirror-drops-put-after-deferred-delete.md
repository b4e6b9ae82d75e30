# The mirror kept an old object without naming it

**Found by** `tests/promises/test_consumer_campaign.py`, in 1 of 73 rounds (seed 7007). A key had been deleted and put again while the mirror lagged, and another group was lost. The target kept the first body.

**Cause.** A delete is deferred while the source has the key, and its row becomes `OBSOLETE`. The end of any scan retries those deletes. That replaced the waiting task of the key's next put, and the delete was then deferred again.
The mirror's table of that round was not kept; the cause was found by reading, and the test shows the same symptom.

**Fix.** The line of a put ends that state, as it already ended `UNCONFIRMED`. It costs nothing.

**Test.** `test_end_of_another_scan_keeps_the_put_that_follows_a_deferred_delete`.
