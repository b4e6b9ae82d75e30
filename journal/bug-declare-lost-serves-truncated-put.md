# `declare-lost` from a damaged copy serves puts that never committed

**Found by** a model developer, by reading, and repeated on real processes. Garbage collection removed the segment that showed a truncation, and kept the one with the truncated puts. The node then lost its index, and the other two
their disks. After `declare-lost`, 11 of 16 keys existed that a listing had shown as absent. Their clients had got an unknown outcome.

**Cause.** The salvage [omitted only the entries that the journal shows to be truncated](bug-truncated-entry-erases-survivor.md). Garbage collection or a lost batch removes that evidence.

**Fix.** The store lists the entries that an append, a snapshot or a group's deletion drops in the file `truncated-entries`, which depends on neither the journal nor the index. A salvage omits them, and treats a group whose tail still has one as damaged.
An entry that returns leaves the list. A snapshot does not say which dropped entries were committed, so one is listed only with proof: its position has no result although none can have expired, its key has an older record or none, or an earlier entry has such proof. A put of an absent key needs no proof.

**Failed attempts.** The first version listed index ranges of terms. An independent model tester of it found three faults: it omitted a committed put that a catch-up had replaced, it matched no survivor, since those have no term,
and it kept a truncated delete below the purge horizon. The second matched results by request instead of position. Another such tester found that it served a put whose retry was refused
(`tests/promises/test_refused_retry_after_salvage.py`). The third listed each entry without proof of its commit. A third tester showed that it omitted an acknowledged put once the result had expired
(`tests/promises/test_expired_result_after_salvage.py`).

**Rejected.** Copying a truncation to a survivor segment needs a new format version. Collecting the segments of truncated entries first rewrites up to 128 MiB after a failover. Neither helps if the damaged batch is the one with the truncation.

**Open.** If an earlier release dropped the entries, or the file is lost too, no salvage can tell: had those puts committed, only the lost bytes would differ. Omitting them would lose acknowledged writes in that case.
The same holds for entries beyond the newest 32,768, while a full disk prevents the file's replacement, for one that a snapshot dropped without proof, and for one that an earlier salvage made a record and its rebuild erased.
A fourth tester showed both cases without proof, in `tests/promises/test_unproven_truncation_after_salvage.py`: a truncated put or delete of a replaced key takes effect, and a committed put of a deleted key is omitted.
The third attempt avoided the first only by omitting committed entries. An exact rule needs the first index of each term in a snapshot.

**Cost.** A truncation adds two syncs on a background thread, and a snapshot looks up the keys of its dropped entries. A store with listed entries makes one hash lookup for each entry and each record.

**Tests.** `TruncatedTailSalvageTest`, `tests/promises/test_truncated_entries_limits.py`, and the tests of `declare-lost` in `tests/promises/test_salvaged_journal_gap.py`. The cases without the file and with a second salvage are expected to fail.
