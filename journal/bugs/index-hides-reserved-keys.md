# With index servers, `finish-upgrade` overlooked keys with the group-local prefix

**Found by** an independent model tester of backup, restore and upgrade.

**Symptom.** At cluster version 2, `ls` showed none of 8 such objects, and `finish-upgrade` succeeded. They then read as absent.

**Cause.** The feed omits keys with that prefix at every cluster version, but they are ordinary objects below version 3.

**Fix** (`IndexedListOperation::AddSlices`). Below version 3, a listing whose prefix can match such a key asks the groups. Letting only `finish-upgrade` bypass the index would have left `ls` wrong.
Putting the keys into the feed was rejected, since index servers of 0.3.0 drop them too.

**Cost.** Until `finish-upgrade`, a listing with an empty prefix does not use the index. Change streams needed [their own fix](change-stream-omits-reserved-keys.md).

**Test.** `tests/s3/test_upgrade_recovery.py`.
