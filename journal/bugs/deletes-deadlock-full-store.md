# Deletes deadlocked a full store

**Found by** an independent model tester of the store. On three full ext4 file systems, a few thousand deletes of keys of 200 bytes took the last free block. No write
completed afterwards, and a restart changed nothing.

**Cause.** A delete frees space only through a checkpoint, a merge and a collection, and each of these needs space first. Entries without a payload were admitted in
every space state, at any rate, and their index entries counted at a third of their size, and only once they were applied.

**Fix.** The store has a *write limit* for every kind of record ([docs/formats.md](../../docs/formats.md#space)), which primaries, followers and catch-up check for each entry. Free space is net of
what the accepted records will add to the index, and of a maintenance reserve that only background work uses. Below a quarter of the reserve, deletes run in rounds: the next starts
when the space of the last is back, or when the background work has nothing left to do. A fixed level would not work, since a store may already be below it.

| Attempt | Result |
|---|---|
| A checkpoint whenever the store was below that level | It spent the reserve file while another program was still filling the disk. A pause now needs writes of the store's own. |
| A maintenance reserve of at least 2 MiB | A store of 3 MB never left the state full. It is at most an eighth of the used bytes. |
| Collecting any segment with 1/32 of garbage while deletes wait | With keys of 1,024 bytes its relocations added more to the index than it freed, and deletes stalled for over 20 s. Such victims now wait for the deletes. |

**Stores that are already deadlocked.** Holes are the only way to free space that needs none. A start without room for its checkpoint punches them at dead payloads. Within batches that freed
about 0.3 MB, where 1 MB was needed, so a store whose index has no parity also gives up the headers and operations between dead payloads. Three stores that release 0244dab had deadlocked then
served 1,500 deletes, with keys of 200 and of 1,024 bytes. A store with too few dead bytes, or on a file system without holes, needs a few MB from the operator.

**Cost.** A file system holds about 1% less. Deletes in a full store run at the speed of the merges: 40 to 60 a second in those stores of 100 MB. Until garbage collection has replaced a segment whose
operations were punched, a salvage cannot use them.

**Tests.** `tests/cluster/test_full_stores.py::test_full_file_systems_can_be_emptied_and_filled_again`, `WriteLimitTest`, `SmallDiskTest.StartWithoutFreeBlockMakesRoomForItsCheckpoint`.
