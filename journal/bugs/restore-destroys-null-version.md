# `quarantine restore --all` destroyed an object of a versioned bucket

**Found by** an independent model tester of the operator's tools.

**Symptom.** An object from before PutBucketVersioning got a delete marker, which lost a fork. The restore exited with 0, and left neither the object, its version `null` nor a marker. The gateway then collected its parts.

**Cause.** The marker's batch deletes the object's own key as a side record. The restore took each delete under `.s3/o/` for a DeleteObject and applied it alone, and skipped the rest of the batch as `internal`.

**Fix.** [Whole versions are restored](../s3-restore.md), and their side records are derived. A delete of an object's key in a bucket that is versioned now adds a marker.

**Test.** `test_versions_and_markers_return_with_their_ids`, and the recovery campaign.

**Cost.** None outside the command.
