# The expiry of uploads deleted the parts of a quarantined object

**Found by** an independent model tester of the operator's tools.

**Symptom.** A group restarted from a copy that had an upload's creation but not its completion. The upload expired, its parts in intact groups were deleted, and the restore of the object failed with `part 1: no such key`.

**Cause.** `ExpireUpload` trusted an open record that was older than its group's lineage. So did AbortMultipartUpload, which clean-up tools send for every old upload.

**Fix.** Both end such an upload without a garbage record. The restore of its object frees the parts. Without one they stay until the bucket is deleted, like those of any lost upload.
Keeping the upload open was not chosen, since it would then never expire.

**Test.** `test_upload_that_is_open_again_keeps_the_parts_of_its_object`, and the recovery campaign.

**Cost.** One more read for an abort in a restarted group, and the space of the uploads that really were unfinished at the restart.
