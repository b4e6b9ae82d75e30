# A slow consumer of changes made a nearly full group refuse puts

**Found by** a model's review of the manual, which stated it as a limit after [a check](../late-changes-check.md): 15,081 puts and then code 6, against 87,300 puts without the scan.

**Cause.** A scan deferred the purge of tombstones for up to 10 minutes, whatever their size.

**Fix.** A node counts the bytes of all tombstones that it applies. On a store without the credit of retention, a deferral ends once that count has grown by half a reserve since its start.
Each deferred tombstone lies within that window, so the bound holds for all groups together without a sum over them. A primary also ends it while two other voters are full.

Ending every deferral on a full disk would bring back [the scans that never end](stream-rescans-without-end.md). Those that this bound outruns now fail: a read gives code 4 after each fifth restart of one rescan.

**Cost.** On a store of 24 MB a scan tolerates about 160 deletes of 1,000-byte keys; on 1 TB, about 20 million of ordinary keys. One addition for each tombstone.

**Tests.** `FeedPurgeTest.ScanOnANearlyFullStoreDefersOnlyHalfAReserveOfTombstones`, and `tests/cluster/test_scan_on_full_disks.py`, which used to wait for the refusal.
