# The tombstone of an object of 0244dab had no time

**Found by** an independent model tester of the clients. After such an object was deleted and the clocks stepped back, its successor got 304.

**Cause.** Only the tombstone of a put with the entry `.time` got a time, and 0244dab does not write that entry.

**Fix.** Every tombstone of a client's delete has one.

**Cost.** 7 bytes for each tombstone of a native object.

**Test.** `tests/s3/test_time_of_old_tombstone.py`.
