# The quarantine's runbook erased the last copies of live objects' parts

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the loss of three voters and the return of one disk, `restore --all` exited with 0, and the runbook's `discard --prefix .s3/` succeeded. 3 of 12 multipart objects were unreadable for good.

**Cause.** A part is in another group than its object. The restore skipped parts as `internal`, unless the object's record was quarantined too.

**Fix.** The command [lists the bucket](../s3-restore.md) for each part's object, restores the part, and reads that object back. It fails if the object is still unreadable. `discard` erases nothing if a live object lacks the bytes of a selected
version, or if it cannot tell.

**Test.** `test_parts_of_live_objects_are_restored_and_never_discarded`, and the recovery campaign.

**Cost.** `restore` and `discard` list each bucket that has quarantined parts, and need its groups to serve.
