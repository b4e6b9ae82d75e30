# `restore --all` undid a later delete, and restored objects that no get could reach

**Found by** an independent model tester of the operator's tools.

**Symptom.** (1) A put lost a fork, the application deleted the key, and the restore served it again. (2) A bucket's creation lost a fork, and the application created it again. The restore reported its objects as restored and discarded them, and GetObject gave `NoSuchKey`.

**Cause.** (1) The delete of an absent key left no tombstone, and the restore took a missing one for proof. (2) It never compared the bucket ID in a key with the bucket's.

**Fix.** (1) In a restarted group, the primary appends a tombstone before the result of such a delete. It is an ordinary entry, so older followers apply it. A gateway sends that delete for an absent version too, and the restore for a quarantined delete whose key is absent.
In a group that was never restarted, an absent key without a tombstone is a conflict. (2) An object of another bucket ID is a conflict, and every restored object is read back through its bucket.

A tombstone for every delete of an absent key was not chosen: all groups would pay for it, and each would show in the change stream.

**Test.** `test_later_writes_and_deletes_stay_in_effect`, `test_lost_buckets_return_unless_their_names_are_taken`.

**Cost.** One comparison for each write. In a restarted group, a delete of an absent key appends two entries in one round instead of one, and the change stream shows it as a delete.
