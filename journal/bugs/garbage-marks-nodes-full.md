# Garbage made the monitors mark nodes full

**Found by** an independent model tester of the store. Overwrites of one object of 16 MB, or deleted objects with 8,000 bytes of metadata, cost nearly empty nodes a fifth of their share.

**Cause.** Only garbage in segments made a store wait instead of reporting that it is full. Replaced blobs stayed for 10 s, and merges took the size of the newer runs for a bound of the index's garbage,
although a tombstone of 100 bytes replaces 16 KB.

**Fix.** The store counts replaced index entries and released blobs as garbage, merges by that count, and removes unread blobs early once they hold twice the free space. At first it still reported
exhaustion under half the reserve, which writes in flight and relocations reached; the [write limit](deletes-deadlock-full-store.md) now covers that range.

**Cost.** The count is not stored, so a nearly full store merges its whole index once after each start.

**Tests.** `test_overwrites_of_a_large_object_fill_no_node` and `test_deleted_metadata_leaves_space_for_objects` in `tests/cluster/test_full_stores.py`.
