# A status from an abandoned history hid all later ones

**Found by** [simulator seed 72011287](../simulator-seeds-of-fda548c.md): `rebuild-map` said for good that a running node had not reported.

**Cause.** The monitor took a status with a lower incarnation for a reordered message. But epochs order only one history of the map. The reports of groups had the same test for their row versions.

**Fix.** A status with a higher boot count of the same store is always newer. Any other yields to a higher incarnation only until that report expires, and so does a group's report to a row version that the map lacks.

**Test.** `AbandonedReportTest`. It has not been reproduced on real processes: the order of the two histories is random, and one monitor must outlive both.
