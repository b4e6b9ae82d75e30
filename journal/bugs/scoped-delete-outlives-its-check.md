# A scoped key's delayed delete destroyed a noncurrent version

**Found by** an independent model tester of the gateway's data paths.

**Symptom.** `DELETE ?versionId=null` of a key with a scope started in an unversioned bucket, and its gateway paused. Versioning was enabled and the key overwritten. The delete then removed the version `null` for good.

**Cause.** The handler checked the bucket's versioning once. `DeleteVersion` names no fence, and retried in the versioned layout.

**Fix.** Such a key never reaches `DeleteVersion`. An unversioned bucket has only the version `null`, so the request is the ordinary delete behind the bucket's fence, which PutBucketVersioning raises. If the fence refuses it, it gets `AccessDenied`.

**Cost.** None: it takes one read of the bucket and one write, and no longer the four reads of a delete by ID.

**Tests.** `test_delayed_deletes.py`; its first case fails without the fix.
