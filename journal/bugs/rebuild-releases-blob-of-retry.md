# A rebuild deleted the blob that a truncated put shares with its retry

**Found by** a model developer, by reading, and repeated on real processes. A primary died after it had appended a large put, and the client's retry committed in the next term. Later that node lost the batches with the truncation,
while the other two voters had new disks and were still pulling. The object was lost.

**Cause.** Both entries name one blob. The salvage kept the truncated one, and the rebuild erased it as unlisted, which released the blob. The committed record was then installed as missing, and the blob was removed.

**Fix.** The blobs that a damaged group releases are unclaimed until a pass of its rebuild has ended, since only then has the peer listed every record. A record that names one is installed even in a full store,
and makes it a kept blob, which is verified and used again. So is a record that shares its blob with the key's present one, since a retry may have a lower index than the truncated entry.
Unclaimed blobs count as used, but not as about to be freed: that would backlog the store, and a backlog stops the rebuild.

**Failed attempts.** The first fix kept the blobs only while twice the reserve was free. A nearly full node still lost the object.
The second also counted blobs that were long removed, which a replay releases again, and so made a nearly empty node full. An independent model tester found that; a start now checks which exist
(`tests/promises/test_removed_blobs_after_salvage.py`).

**Rejected.** Erasing such records only on the last page leaves two records with one index, which [a scan can skip](salvage-repeats-indexes.md). Keeping the blobs until the rebuild ends would keep a full store from ever finishing it,
as [unclaimed payloads](salvage-displaces-last-payload.md) once did.

**Cost.** Outdated blobs take space until the end of the pass, so a full node may need one more pass. A damaged past member keeps its released blobs until it deletes the group.

**Tests.** `SalvageTest.ErasedBlobOfADamagedGroupStaysUntilItsRebuildEnds`, `SalvageTest.FullStoreKeepsUnclaimedBlobsUntilTheyAreDropped`, `test_rebuild_keeps_the_blob_of_a_truncated_put_for_its_retry` in `tests/promises/test_salvaged_journal_gap.py`,
and `test_unclaimed_blobs_do_not_block_a_rebuild` in `tests/promises/test_salvaged_last_copy.py`.
