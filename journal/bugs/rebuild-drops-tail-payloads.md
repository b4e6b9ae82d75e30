# A restart during a rebuild erased a copy of an acknowledged write

**Found by** an independent model tester of the core. A put was acknowledged by two nodes, and one of them lost power before it heard of the commit. After `trust-disks` chose the third node, which had the record
but not the payload, that holder was stopped gracefully during its rebuild. The key was then lost with the other holder's disk.

**Cause.** A member of an older lineage gives up its position before it compares its records. That dropped its log tail on the disk, and kept the payloads only in the `CatchUp` object, which a restart or a new term destroys.

**Fix.** Giving up the position is still one mutation, but the store now keeps the tail until the rebuild's last page. The log holds it apart, also after a boot, so reports and inspections are unchanged.

An early rebuild alone now loses nothing: 67,000 seeds passed with the planted bug `rebuild_before_own_tail`. Its replacement `rebuild_drops_own_tail` also ignores the kept tail, and so restores the
same loss. The same scenario, 1655, catches it.

**Rejected.** Applying the tail first would replace committed records by entries that may never have committed. Appending the tail again after the snapshot is not atomic.

**Test.** `tests/promises/test_release_rebuild.py`.
