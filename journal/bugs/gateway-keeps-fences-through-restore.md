# A gateway that ran through a restore of the site ignored later fences

**Found by** an independent model tester of backup, restore and upgrade.

**Symptom.** After a restore, versioning was enabled again through another gateway. The first gateway went on overwriting without versions, and acknowledged a put into a deleted bucket.

**Cause.** A gateway remembered the highest fence and lineage for ever. A restore lowers both without a new lineage, so the repeated change raised the fence only to a value that the gateway already allowed.

**Fix** (`BucketFences::ConfirmKnown`). Before a read of a bucket's record or of its lifecycle rules, a value that is older than 1 s is read again from the group that had it, and is forgotten if that group does not answer.
The lineage is taken from the current map. A value that is too low only costs one refused write. `Raise` keeps its own maximum.

The other state that outlived a restore: the converter cached that it had finished, and now reads its record in each pass. The sweeper kept the time at which it had seen a bucket deleted, which skipped the grace period of a second deletion.
The payload cache already names a write by its time and checksum too.

| Rejected | Why |
|---|---|
| The time as a lower bound of a raise | It rests on clocks, and does not lower a remembered lineage |
| Requiring an equal fence, with a random part | An interrupted raise leaves groups with different values, and every other write would fail |
| Forgetting a value without reading it again | All running writes of a versioned bucket would fail once in each period |

**Cost.** One more read before at most one lookup a second for each thread and slot, and only if the slot's fence was ever raised. One read for each gateway and sweep interval.

The cached record of a bucket needed [its own fix](gateway-keeps-bucket-through-quick-restore.md).

**Tests.** `RecordRollbackTest.GatewayForgetsFences*`, `ConversionTest.PassRunsAgainAfterARestoreOfTheSite`, `tests/s3/test_bucket_record_rollback.py`.
