# Four ways in which `quarantine restore` lost a write or undid a later one

**Found by** an independent model tester of the operator's tools, each in 3 of 3 runs.

| Symptom | Cause | Fix |
|---|---|---|
| A put was reported as `current` and discarded, although the key had the older value | Equal size and CRC32C counted as equal content. All values that end with their own CRC32C have the same one | The bytes are compared, unless it is the same write, or the key of an S3 part, which never has other bytes |
| A put from after the fork was hidden behind an older version or marker | The fork had undone the versioning, so that put became the version `null`, which sorts behind every ID | A key whose newest version is `null` must be unchanged since the fork |
| `--overwrite` restored an object, deleted it again, and discarded both | The records of two buckets with one name were applied in the order of their random IDs | Deletes go first, and then puts by their time |
| An object that was deleted on 0.3.0 came back after the upgrade | A restarted group counted as proof that deletes of absent keys have left tombstones | The monitors store the epoch of the upgrade if a group had been restarted before it. A version from an earlier term is then a `conflict` |

Comparing the group's lineage with that epoch would miss a group that was restarted both before and after the upgrade.

An independent model tester of these fixes found two gaps. `--create` returned before the check of the version `null`, and now counts that version as an object that it would hide.
And a put that a restore of the site had lost was deleted before its group's first restart, which then counted as proof again. An absent key is now a `conflict` also if the put's term is not in the map's history,
or if the group ran requests in a later term before its restart.

**Cost.** The comparison reads the quarantined payload once more. In a cluster with a restart before the upgrade, absent keys from earlier terms need `--create`. Epoch records have one more section.
An unreadable live value that only has the same checksum now needs `--overwrite` if it is newer.

**Tests.** `tests/s3/test_restore_order.py`, `tests/cluster/test_restore_of_equal_checksum.py`, `tests/cluster/test_restore_after_upgrade.py`.
