# A rollback before the markers lost an acknowledged enabling

**Found by** the model that [added the markers](rollback-turns-versioning-off.md), by reading. Reproduced on real processes, with a paused gateway.

**Symptom.** PutBucketVersioning returned 200, and the bucket stayed unversioned.

**Cause.** `declare-lost` rolled the primary record back between its commit and the markers. Another gateway found no trace of versioning, and wrote copies without it, which then counted as a disproof.

**Fix** (`BucketCatalog::EnableVersioning`). After the markers, the request checks that the primary record's group has kept its lineage, and otherwise starts again.
In a restarted group, a request that finds the bucket versioned also revokes the copies and raises the fence, since an earlier request may have left such copies.
Writing the markers first was rejected: a cancelled enabling would take effect after a later loss.

**Cost.** One more read. A repeated PutBucketVersioning needs every group if the primary record's group has ever restarted.

**Test.** `tests/s3/test_gateway_through_rollback.py`.
