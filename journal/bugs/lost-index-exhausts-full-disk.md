# A nearly full node that loses its index exhausts its file system

**Found by** an independent model tester of the fixes, in 4 of 4 runs on 32 MiB ext4 file systems with keys of 1,500 bytes. The node applied no deletes, and its groups stayed degraded. No data was lost.

**Cause.** A checkpoint after the salvage gets ENOSPC, and waits for space although the reserve file is released. The index then takes 21 to 23 of 26 MB; why it is that large is unknown.

In one more run, the index had 14 MB before its loss and 15 MB after the salvage, and reached 20 MB within 0.3 s of the start. So the rebuild, not the salvage, takes the last space.

**Open.** No fix has been tried.

**Test.** The long scenario `tests/promises/test_lost_index_on_full_disk.py` is expected to fail.
