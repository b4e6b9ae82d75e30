# One flipped byte in a clip blocked its node for seconds

**Found by** an independent model tester of large objects. In a group of a million objects on the modeled hard disk, a get of a damaged clip left its node silent for 3 to 4 s, and it was marked down.

**Cause.** A `DamageReport` names only the blob, and no index maps a blob to its record. `BlobStore::DiscardDamagedBlob` scanned the whole group on the event loop, once for each damaged blob.

**Fix.** `BlobUserSearch` scans 1,024 records in each step, after a prefetch. One scan serves all waiting blobs of a group, and a new copy of a blob ends its search.
Adding the key to the report was rejected: clients of 0.3.0 would still send none.

**Cost.** The record becomes missing only when the scan reaches it. Until then its readers' checksums fail, and they read from another node, as the first one did.

**Test.** `tests/promises/test_damaged_clip_in_large_group.py`.
