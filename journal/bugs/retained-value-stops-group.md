# A full or throttled primary stops its group to retain a value

**Found by** an independent model tester, by reading.

**Symptom.** After a write had lost its only payload, no key of the group was readable if the peering primary's disk was full, or if it lacked the previous value while `throttle` was low. Both repeat on real processes.

**Causes.** The monitors moved a full primary only to a voter that it listed as current, and a peering primary lists none. The pull of the previous value was paced like any recovery.

**Fix.** A full primary that peers is replaced by any live voter with space. The pull of a blob that peering waits for is not paced. It remains a recovery, which assembles a blob from damaged copies: treating it as a copy for a
write would have given up such a value as lost. An inline value is one request, and still waits for its turn at the source.

**Open.** While every voter is full, the group still serves nothing until one has space. Going on without the copy would destroy the acknowledged value, and a read needs the term's first entry, which commits the lost write.

**Test.** The tests with full disks and a throttle in `tests/promises/test_lost_write.py`; the open case is expected to fail.
