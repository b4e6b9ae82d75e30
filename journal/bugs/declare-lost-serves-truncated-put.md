# `declare-lost` from a damaged copy serves puts that never committed

**Found by** a model developer, by reading, and repeated on real processes. Garbage collection removed the segment that showed a truncation, and kept the one with the truncated puts. The node then lost its index, and the other two
their disks. After `declare-lost`, 11 of 16 keys existed that a listing had shown as absent. Their clients had got an unknown outcome.

**Cause.** The salvage [omitted only the entries that the journal shows to be truncated](truncated-entry-erases-survivor.md). Garbage collection or a lost batch removes that evidence.

**Fix.** The store lists the entries that an append, a snapshot or a group's deletion drops in the file `truncated-entries`, which depends on neither the journal nor the index. A salvage omits them, and treats a group whose tail still has one as damaged.
An entry that returns leaves the list. An entry that a snapshot drops is listed only with proof: a term end (below) excludes it, its position has no result although none can have expired, its key has an older record or none, or an earlier entry has such proof. A put of an absent key needs no proof.

**Failed attempts.** The first version listed index ranges of terms. An independent model tester of it found three faults: it omitted a committed put that a catch-up had replaced, it matched no survivor, since those have no term,
and it kept a truncated delete below the purge horizon. The second matched results by request instead of position. Another such tester found that it served a put whose retry was refused
(`tests/promises/test_refused_retry_after_salvage.py`). The third listed each entry without proof of its commit. A third tester showed that it omitted an acknowledged put once the result had expired
(`tests/promises/test_expired_result_after_salvage.py`).

**Rejected.** Copying a truncation to a survivor segment needs a new format version. Collecting the segments of truncated entries first rewrites up to 128 MiB after a failover. Neither helps if the damaged batch is the one with the truncation.

**Cost.** A truncation adds two syncs on a background thread, and a snapshot looks up the keys of its dropped entries. A store with listed entries makes one hash lookup for each entry and each record.

**Tests.** `TruncatedTailSalvageTest`, `tests/promises/test_truncated_entries_limits.py`, and the tests of `declare-lost` in `tests/promises/test_salvaged_journal_gap.py`.

## Entries without proof

**Found by** a fourth independent model tester. If the node had been down until the results expired, a truncated put or delete of a replaced key took effect, and a committed put of a deleted key was omitted.
A second salvage also served the truncated puts that the first had made records, and that its rebuild had erased.

**Cause.** Nothing that outlives 120 s said where a term ends in the committed history. Erased records were never listed.

**Fix.** When a member drops the last result of a term, it saves that position as a *term end*, and a snapshot carries the term ends before its results. An entry of a request is committed exactly if its term has a result or a term end at or after its index.
The rule also judges the records that a rebuild of a damaged group displaces. It never lists a key's current record, so it omits no version that the group still has.

A fifth such tester showed that a truncated write which preceded all committed ones still had no proof (`tests/promises/test_first_write_truncated_before_salvage.py`). So the first trim of a group's results saves the term end (0, 1).

| Rejected | Reason |
|---|---|
| Save the first index of each term at its no-op | It adds a lookup and a mutation to each failover. The results cover the first 120 s anyway. |
| A new field in `GroupSnapshot` | It changes the journal, the checkpoint and the wire. A result with request ID 0 fits all three; earlier releases get none. |
| Make a key unreadable if its salvaged entry has no proof | The last entries before a lost batch have none, and they may be the only copy of an acknowledged write |

**Cost.** One record of up to about 1.5 KB for each group, written at its first trim and once for each term with writes, when its results expire. The last page of a catch-up reads it. A damaged group keeps up to 768 KiB in memory until its rebuild ends.

**Tests.** `TermEndsTest`, `TruncatedTailSalvageTest`, `test_second_salvage_omits_puts_that_the_first_rebuild_erased`, and `tests/promises/test_unproven_truncation_after_salvage.py`.

## Open

If an earlier release dropped the entries, or the file is lost too, no salvage can tell: had those puts committed, only the lost bytes would differ. Omitting them would lose acknowledged writes in that case. `declare-lost` says that such a copy may show writes that never committed.
The same holds for entries beyond the newest 32,768, while a full disk prevents the file's replacement, and for a record that a rebuild displaced before a restart of its node, or that has no term.
An entry whose term precedes all term ends gets only the earlier, inexact proofs: its results expired on an earlier release, or over 128 terms with writes have followed.
The tests without the file, and with results that expired on 0244dab, are expected to fail.

### Why no salvage can decide them

A log learns that an entry is committed, or truncated, from an operation that follows the entry. Take two histories in which the node appends the same put. In one the put commits and is acknowledged; in the other a failover discards it.
Let later writes be the same, and be overwritten or lost. Once the following operations, the index and `truncated-entries` are gone, and the other two disks too, the node holds the same bytes in both.
Any rule then gives one answer for both. Serving the put is wrong in the second history. Omitting it, or failing its gets, loses the only copy of an acknowledged write in the first, which is worse and far more common: each lost batch follows such entries.
So the salvage serves it, and `declare-lost` does nothing until the operator has confirmed that.

The same holds at the catch-up, for an entry whose key has a later record and whose term has neither a result nor a term end. Release 0244dab has deleted the only record of which history took place.

| Attempt | Result |
|---|---|
| List each such entry in `truncated-entries` (built, and run on real processes) | `test_salvage_omits_a_truncated_put_whose_term_expired_before_the_upgrade` passes. The same scenario with a put that had committed then gives "no such key", where the unchanged program returns an acknowledged value. Undone. |
| Fail the gets of such a key (not built) | It avoids both answers, but an intact payload must then stay missing against every repair, a delete needs a record that no client wrote, and the group stays degraded. Each other key whose newest version is lost still gets an older one. |
| Infer the term's end from the positions of other keys' records (not built) | It decides only while the records next to the failover have not been replaced, so the case stays. |
| At the upgrade, have garbage collection rewrite all journal segments of 0244dab (not built) | It removes the puts that were discarded before the upgrade. But each live record there becomes a survivor, so a later loss of the index would cost all their terms and metadata. |
