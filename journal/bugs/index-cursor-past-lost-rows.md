# An index server omitted keys for ever after a power loss or one flipped bit

**Found by** an independent model tester of the clients and connectors.

**Symptom.** `ls` omitted up to 9,300 of 10,200 keys, while `status` called the server current and `usage` was exact. One trigger was a power loss during a flush, which emptied the older of two write-ahead logs.
The other was a bit in the size of the MANIFEST's last flush record.

**Cause.** The store assumed that RocksDB recovers a prefix of the writes. In both cases it replays the newer log after a gap, and the cursors in that log are past the lost rows.

**Fix.** Each write puts a mark with its number and deletes the previous mark, and the first also puts an origin. `LoadIndex` requires exactly the origin and the latest mark, and otherwise the server erases the store.
Any gap leaves the mark before it, whatever has caused it. The format is now 2, so that no store with an unnoticed gap survives the upgrade.
The test bed's `power-loss` now drops, tears or reorders an index server's logs.

| Rejected | Why |
|---|---|
| Sync the log | It does not cover the MANIFEST, and each listing waits for the writes before it |
| Checksum all rows at the start | The start would read up to 400 GB. Blocks have checksums already. |
| No log at all | An idle server would never store its cursors |

**Cost.** One cached read and three small keys for each write. A power loss within a flush, and the upgrade, each cost one copy of the slice.
Measured with 3 nodes and 24 groups on two cores of a loaded machine, old and new alternately:

| | 0.3.0 | With the fixes of index servers and streams |
|---|---|---|
| Pages a second, 5,000 keys | 1,104 to 1,236 | 1,085 to 1,243 |
| The server's CPU time for a page | 341 to 386 us | 340 to 393 us |
| Pages a second, 400,000 keys | 510 to 1,221 | 939 to 1,143 |
| From the start until current, 5,000 keys | 0.49 to 0.52 s | 0.48 to 0.52 s |
| The same, 400,000 keys | 0.48 to 0.51 s | 0.42 to 0.48 s |
| The same after a kill | 0.18 to 0.77 s | 0.25 to 0.76 s |
| The same after a wipe | 1.69 to 2.29 s | 1.67 to 2.25 s |

A first series with 5,000 keys, each run on a new cluster, gave 1,093 to 1,854 pages a second against 944 to 1,082. The second, with both clusters running, did not confirm that difference.

**Tests.** `RowUpdatesTest.LoadsOnlyAStoreWithAPrefixOfItsWrites` tries every subset of 8 writes. `test_server_notices_the_loss_of_rows_before_its_cursors`, `test_power_loss_drops_unsynced_writes_of_the_server`.
