# No command restored a put of a versioned bucket

**Found by** an independent model tester of the operator's tools. [The design of versioning](../s3-versioning.md) had noted that `restore --all` skips versions.

**Symptom.** `restore --all` skipped the version, whose key has a zero byte and so cannot be an argument. `restore KEY` of the pointer made GetObject answer `SlowDown` for ever.

**Cause.** The commands knew only native keys. A pointer that is written with its version refers to its own native version, which the restore changed.

**Fix.** [Versions are restored with their IDs](../s3-restore.md), and a pointer is never copied. The commands take and print `s3://` names, and an object's name selects its versions.

**Test.** `test_versions_and_markers_return_with_their_ids`, `test_lost_buckets_return_unless_their_names_are_taken`, and the recovery campaign.

**Cost.** A selection by an S3 name lists the whole quarantine.
