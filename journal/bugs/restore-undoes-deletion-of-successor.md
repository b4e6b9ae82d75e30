# `restore --all` undid the deletion of a bucket that was created again

**Found by** an independent model tester of [the fix of restores](restore-undoes-later-delete.md).

**Symptom.** A bucket's creation and a put lost a fork. The application created the bucket again, wrote the key, and deleted both. The restore exited with 0, and served the lost bucket and its object.

**Cause.** `S3Restorer::FindBucket` looked only for the tombstone of the lost bucket's ID.

**Fix.** If any bucket of that name has been deleted, the lost one returns only with `--create` or `--overwrite`, or if its quarantined primary record proves that the name was not deleted since the fork, by the rule for native keys.
The times of the tombstones were not used, since they rest on clocks.

**Cost.** Without that proof, the restore of an absent bucket makes one listing, which needs every group. A deletion from before the fork can cause a false `conflict`.

**Test.** `tests/s3/test_restore_of_deleted_bucket_name.py`.
