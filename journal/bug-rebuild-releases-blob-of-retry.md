# A rebuild deleted the blob that a truncated put shares with its retry

**Found by** a model developer, by reading, and repeated on real processes. A primary died after it had appended a large put, and the client's retry committed in the next term. Later that node lost the batches with the truncation,
while the other two voters had new disks and were still pulling. The object was lost.

**Cause.** Both entries name one blob. The salvage kept the truncated one, and the rebuild erased it as unlisted, which released the blob. The committed record was then installed as missing, and the blob was removed.

**Fix, in part.** A damaged group keeps its released blobs until its rebuild ends, unless space is short. A missing record that names one makes it a kept blob, which is verified and used again.

**Rejected.** Erasing such records only on the last page leaves two records with one index, which [a scan can skip](bug-salvage-repeats-indexes.md). Keeping the blobs on a full store would keep it from ever finishing its rebuild,
as [unclaimed payloads](bug-salvage-displaces-last-payload.md) once did.

**Open.** A store that is short of space removes the blob at once, so it is lost if the record is skipped for lack of space, or is on a later page. Not tried: keeping the blobs until the end of each pass, and installing their records on a full store.

**Cost.** Outdated blobs take space until the rebuild ends, while twice the reserve is free.

**Tests.** `SalvageTest.ErasedBlobOfADamagedGroupStaysUntilItsRebuildEnds`, and `test_rebuild_keeps_the_blob_of_a_truncated_put_for_its_retry` in `tests/promises/test_salvaged_journal_gap.py`, whose full case is expected to fail.
