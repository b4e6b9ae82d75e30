# Read errors during a start drop intact batches

**Found by** an independent model tester of the store's start. Reads of `segments/` failed with EIO only while nodes started. On both holders of a write, the group then needed `declare-lost`; on all
three nodes, every object was lost.

**Cause.** The replay took three immediate failures of a read for a lost batch. The start committed a checkpoint without the batch and renewed the store ID, and garbage collection later freed the bytes.
The same held for a failed `open` of a segment, and for the reads of the index, both manifests, the sync mark, `truncated-entries` and the salvage's scans.
The identity was safe, since the start refuses without a valid copy, and so were packs and blobs, which are read again later.

**Fix.** `ReadErrorGuard` covers all those reads in the file layer. It repeats a failed read for up to 2 s in each start. The error then counts as a bad sector only if the read fails between two successful
reads of a new, synced and evicted file in the same directory. Otherwise the start fails before it commits anything, and the next start finds everything. A failed `open` of a segment fails the start too.
If batches are skipped, each unreadable segment gets a hard link in `damaged/`, and is neither reused nor deallocated.

**Cost.** A start with a bad sector takes 2 s longer. A node does not start while its device reads nothing. A linked segment takes space until the operator removes it.

**Regressions of the fix**, found by an independent model tester of a node's start:

- The probe needed a free block, so a node with one bad sector never started on a file system that another program kept full. Without space, the probe is now a direct read of a nonzero block of
  an existing file in the same directory. A readable file in another directory would not do: errors in all of `segments/` would drop batches again.
- Each failed read synced two new files, so 2 MiB of bad sectors and syncs of 4 ms made a start take 28 s. A start now writes one probe file for each directory, and evicts it before each read.

**Still open.** An error that spares new files, outlasts the 2 s and ends later cannot be told from a bad sector. Refusing every such start would keep a node with one bad sector down for good, with the last
copies that it may hold of other groups. The bytes stay in `damaged/`, but nothing replays them: the store has used their sequences again, and reported under a new ID. That would need a second salvage which
merges old batches into groups that have since changed, and was not attempted.

A start that skips unreadable batches still needs free blocks, for `damaged/`, a new segment and a checkpoint. On a file system that stays full it exits; before the fix it waited for space
(`test_full_node_starts_with_an_unreadable_segment`).

A linked segment counts twice as used space until garbage collection removes it from `segments/` (P67), as an independent model tester of a node's start found. `FileAuditor` adds the size of every file in `damaged/`,
whatever its link count. In `test_used_space_with_linked_segments.py`, which is expected to fail, a node with 30 MB of files reported 50 MB. No fix was tried, for lack of time.

**Tests.** `tests/promises/test_read_errors_during_replay.py`, where `test_write_outlives_read_errors_in_one_segment` shows the open case, and `StartReadErrorTest`.
