# The text of `changes` and of `ls -0` misled their readers

**Found by** an independent model tester of the clients and connectors.

**`changes`.** After a bucket was created again and refilled, the last line for 46 of 100 existing objects was `delete`. The two buckets have different native keys, whose changes are in no order, and the text has no `bucket_id`.

The command now remembers, in its cursor, the bucket of the newest put under each name. For a delete in another bucket it reads that bucket's key, and omits the line if the object exists.
Printing the ID was rejected, since it would break the readers of the text. Reading the bucket's record was rejected, since every delete would then depend on that group.

It costs one read for each such delete, all of a page at once, and the bucket's name and ID in the cursor. While that key is unavailable, the text waits. `--json` is unchanged. [A later fix](recreated-bucket-stalls-text.md) replaced the wait and the choice of the bucket.

**`ls -0`.** A key with a zero byte read as two, and `rm` of each entry deleted another object. It now omits such keys, and fails after the last entry. Escaping was rejected, since the escaped text is another valid key. Without `-0` the byte is escaped, like a line break.

**Tests.** `tests/s3/test_changes_of_recreated_bucket.py`, `test_ls_never_prints_a_part_of_a_key_with_a_zero_byte`.
