# `changes` synced its cursor, and not its output

**Found by** an independent model tester of the clients and connectors.

**Symptom.** After `changes --cursor FILE >> LOG` and a power loss on ext4, the cursor had survived, and none of the 200 lines.

**Cause.** The output was only flushed.

**Fix.** `fsync` of the standard output precedes each saved or printed cursor.

**Cost.** One more sync a second at most, if the output is a file. It was not timed on a disk.

**Test.** `test_output_is_synced_before_the_cursor`.
