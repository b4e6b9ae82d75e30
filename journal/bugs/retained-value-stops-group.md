**Test.** The tests with full disks and a throttle in `tests/promises/test_lost_write.py`.

## While every voter is full

**Symptom.** The group still served nothing until one had space. That also followed a mere power cut or rollback, if the primary lacked a blob that the other voters held.

**Cause.** The copy needed the credit of payloads. Going on without it would destroy the acknowledged value, and a read needs the term's first entry, which commits the lost write.

**Fix.** The commit frees the value that was copied, so the copy now has the credit of deletes, of which it may take half. A primary that cannot copy, and only lacks the write's blob, asks the other voters for that blob, and goes on once one has it.

**Rejected: retaining by reference,** which needs no space and no read. For a blob, the entry could share it as a move does. But the lost write precedes that entry, and frees the blob on each member that applies the two in separate steps, as a catch-up does.
That member may be the only holder. An inline payload is also found by its key, in garbage collection, sorting and salvage.

**Open.** A value over half of the reserve file still waits if all file systems are full: on a store that fills its disk, that is over about 0.9% of the disk. So does a value that is unreadable on every holder.

**Cost.** A full store passes its configured capacity by the size of the value until the commit. No request's path changed.

**Tests.** `test_other_keys_are_readable_with_full_disks`, `test_absent_blob_on_full_disks.py`, `test_lost_write_on_full_file_systems.py` and `RetainedValueTest`.
