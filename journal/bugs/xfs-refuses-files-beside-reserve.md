# A full XFS stopped deletes beside an intact reserve file

**Found by** an independent model tester of the assumptions about the kernel. After another program had filled the disks, about 1,000 of 11,999 deletes succeeded, with 6 MB left in each reserve file.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| XFS needs 188 to 408 KiB free to create a file, and the store released blocks only up to 128 KiB | A creation or a hole borrows up to 2 MiB in growing steps, and returns it at once. On XFS the file holds 1 MiB more, which never counts as free. |
| `posix_fallocate` from offset 0 needs free space for the whole range, so the file never grew back | Only the new range is allocated, and a step that fails is halved |
| XFS reports its free blocks as inodes, so a full one also seemed to lack inodes | That number is ignored unless it is the lower limit |

A sparse copy of the reserve file, which held nothing, is now emptied and allocated again.

**Cost.** 1 MiB of each XFS.

**Test.** `tests/promises/test_deletes_on_filled_file_systems.py`.
