# Two failures of the consumers' campaign without a proven cause (open)

**Found by** `tests/promises/test_consumer_campaign.py`, in 25 rounds. A seed fixes the steps, and not their timing, so neither has a test of its own.

**An index server does not become current** (seed 3004). It was killed after a snapshot of a site with 4 groups. One group was split, the site was restored, and `declare-lost` restarted two groups, one without a survivor.
After its start, with no further writes by clients, its log showed 2 of 4 groups as current, and 3 after 47 s. `status` still called it not current after 120 s. `changes` had caught up just before. No listing was checked, and the cause is unknown.

**The mirror skips restored objects without naming them** (seeds 1005 and 2008). The bucket was created again after a snapshot, and the site was restored within 8 s while the mirror and the gateway ran. The target then lacked 7 and 4 restored objects.
By reading, the gateway still had the abandoned bucket in its cache and answered `NoSuchKey`, which `open_object` takes for a later change whose line will follow. One directed run, with a slow restore, did not repeat that answer.
The manual requires a restart of the gateways after so short a restore, and the campaign now stops its gateway first. That may avoid the failure, and does not fix it. The mirror could instead retry and name each object of a loss's scan that the source denies.
