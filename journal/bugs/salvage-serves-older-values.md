# After a salvage, intact acknowledged puts read as absent or older

**Found by** an independent model tester of the history and the salvage. It was a regression from 0.2.0 that the fault model had taken in as an exception, and two tests had been adapted to it.

**How it showed.** Two disks were destroyed, the third lost its index, and `declare-lost` ran. 6 to 12 of 500 keys were absent, and the last put of each group gave way to the value before it. After an upgrade from 0.2.0, about 480 of 500 were absent.

**Cause.** Rule S served a version only with proof of its commit, and took the lack of one for proof that the key had its earlier state. Proofs were also lost without need.

| Version | Why it had no proof | Fix |
|---|---|---|
| The last puts of a term | Garbage collection removed the segment with the apply | The file `commit-proofs` has each term's committed range, and is written before that removal |
| In a journal segment of 0.2.0 | Its applies have no position | The file starts from the group's results and term ends |
| Moved by 0.2.0 | Its survivors have no mark | Each node rewrites those segments once, as it did those of 0244dab |
| Moved while it was in the tail | Its survivor had no term | It moves with its record |
| In the tail at the crash | None can exist | If no gap follows its append, rule X commits it, like the tail of an intact copy |
| Any other | The operations after it are destroyed | The key becomes unresolved: its reads fail until an operator chooses a version |

An unresolved key has an empty record in the term of the lineage's snapshot, whose metadata is malformed. So every release's client fails its reads and listings, at any cluster version, and no node needs new logic.
An S3 object's has no metadata instead, a state that gateways already list, refuse to read and replace. The proven value is quarantined beside the unproven one.

**Failed attempts.**

- With the unresolved keys alone, nine test cases failed whose truncated puts a salvage used to omit by luck. The file is now also written after a truncation, and proves which entries a later term has replaced.
- The new proofs made a tail count as sound although later batches were lost, and that tail hid the group's newer survivors (`SortTest.SalvageFindsWholeRecordsInSortedSegments`). A damaged group now always gives up such a tail.
- Rejected: a record with a missing payload. It keeps the group unclean, and `head` would answer.

**What remains.** A payload of 0244dab whose checksum only the lost index had cannot be served; that is a known issue again, with its earlier test. The versions of S3 objects needed [their own fix](unproven-version-is-absent.md).
A key whose newest record is destroyed altogether still has an older value.

**Cost.** Two syncs on the maintenance thread for each checkpoint that removes a journal segment, and after a truncation, for a file of at most about 30 bytes for each group and term. An apply compares one more term.
An upgraded node copies the survivors of 0.2.0 once, at the scrub's rate. None of this was timed.

**Tests.** `tests/promises/test_salvage_proofs.py`, and `test_salvaged_old_survivors.py` and `tests/s3/test_listing_after_salvage.py` with their earlier assertions.

**A regression.** An independent model tester of this fix found that `DeleteVersion` took the unresolved record of a versioned key for its version `null`, since that record is no pointer.
A delete of the noncurrent version `null` erased it, so the key gave 404 beside a latest version. A get of the proven version `null` gave 500, and an expiry would have moved the record over that version.
The record now counts as the version `null` only if the key has no other, a get prefers the version's own key, and expiry skips the record in a versioned bucket. Only unresolved keys cost a further read.
ListObjectVersions showed it as an empty version `null` beside the other versions, and now omits it there. `tests/s3/test_unresolved_pointer.py` has the tests.
