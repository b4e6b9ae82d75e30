# A wiped member of etcd met its old leader

**Found by** a run of the gate, in `test_restart_starts_etcd_members_whose_data_was_deleted[wiped_members1-False]`.

**Symptom.** The restarted member panicked with `tocommit(30) is out of range`.

**Cause.** Without a quorum the test bed cannot give a wiped member a new ID, and assumed that no member leads. But a leader steps down only after an election timeout without its quorum, and until then its heartbeats commit
the entries that the member once had.

**Fix.** The test bed waits until no running member reports itself as the leader.

**Test.** `tests/cluster/test_wiped_etcd_majority.py` makes the leader the survivor. Without the fix, 3 of 4 runs failed with that panic.
