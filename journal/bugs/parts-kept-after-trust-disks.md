# The sweeper keeps the parts of a deleted object after `trust-disks`

**Found by** an independent model tester of the operator's tools, in 3 of 3 runs. A multipart object was deleted, the power failed before the sweeper's next pass, and `trust-disks`
released the groups without an absent node. Every later pass kept the parts.

**Cause.** `trust-disks` starts a new lineage, and `Sweeper::IsDeletionProven` takes any lineage above the upload's term for a possible loss of the object's key.

**Open.** No fix was built. The absent node may really hold the only record of the object, so the parts may be its last copy. Freeing them needs a record of the deletion
that outlives the restart, which changes the S3 layout. The defect costs space only.

**Test.** `tests/s3/test_parts_after_trust_disks.py`, expected to fail.
