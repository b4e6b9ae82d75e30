# A new store had no reserve file, and a full one reached it through failed writes

**Found by** a model's review of two tests that had been weakened after they failed.

**Symptoms and causes.** A disk that was filled just after a store's first write had no reserve file, since that was allocated in the background after the write, and deletes timed out.
And a store that only its own writes had filled took the maintenance reserve through `ENOSPC`, before which ext4 commits its journal and XFS writes all dirty files back.

**Fix.** The open of a store allocates the file, so the node registers with it. While under two reserves are free outside the file, a write first releases the blocks that it and the running writes lack, and the file's growth leaves those alone.

**Cost.** 384 KiB for a store that is never written, and one `statvfs` for each write that extends a file of a nearly full store.

**Tests.** `SpaceTest.NewStoreOpensWithItsReserveFile`. `SmallDiskTest.IndexCompactionNeverFillsDisk` again counts every failed write, and `test_site_restart_on_file_systems_that_another_program_has_filled` again deletes on the full disks, without waiting for the file.
