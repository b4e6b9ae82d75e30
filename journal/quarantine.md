# Quarantine, and a salvage that needs proof

## The problem

Release 0.2.0 erased acknowledged writes in three ways: a rebuild of a copy that had diverged, the rebuild after `declare-lost` or `trust-disks`, and the deletion of a former member's copy. Each was
right only if the group's history contained everything, which is what a fork breaks. The salvage had the opposite fault. It served every entry that it could not prove to be *discarded*, from a
file `truncated-entries` and the remaining journal, and each gap in that evidence was a known wrong answer. The model (`spec/history/group_model.cc`) shows that truncated entries count too: their
holder may not know that an abandoned history acknowledged them.

## Where the versions go

| Option | Crash safety | Cost | Verdict |
|---|---|---|---|
| A directory, one file for each version | A sync of the file and the directory before the drop. A truncation cannot wait for that, so a replay would have to repeat it, and checkpoints wait for it. | An inode and a sync for each version; its own index, space accounting, scrub and simulated form | The design's choice; not built |
| A directory of batch files | The same | A second log-structured store, to discard one version | Not built |
| Two reserved groups of the store | The version precedes its drop in the journal | One more operation; no format change | **Built** |

The first two were compared on paper only. With reserved groups the simulator runs the production code, and the memory store needed no change. What a directory would have done better:

- **A lost index.** The quarantine is salvaged like any group. The key holds the object's key and position, so a payload that garbage collection has moved stays restorable, but without its metadata.
- **Blobs are copied, not linked.** A large version needs its size in free space until its group drops it.
- **Older programs.** Format 5 refuses them. At cluster version 1 the groups are in the old format, and 0.2.0 keeps a group that its map lacks (from its source; there is no downgrade to test).

## What counts as proof

Term ends travel in the `results` field of a first page, which 0.2.0 leaves empty and ignores, so no message changed. They reach back 128 terms. Treating all older versions as unproven would report every old
object that was deleted while a node was away, and `restore --all` would bring those back. So any proven record of the copy also proves the older ones, by the log matching property.

Found while building, and not in the model, which has no deletion, damage or pages:

- A former member is never rebuilt, only deleted. It now asks for a first page before that.
- An ordinary catch-up noticed a divergence only on its last page, after earlier pages had replaced the forked records. The first page now checks too.
- A lineage that starts from a damaged copy must not keep its results: they would prove versions whose records it lost.

## The salvage

The burden of proof is reversed: an entry is served if a committed position of its term follows it. The apply operation had no position, and none can be derived after a gap, since the
tail's length there is unknown. Operation 14 adds 10 to 13 bytes to each apply. A survivor has no term, so operation 15 says that its record was applied. `truncated_entries`, `truncation_evidence` and the
repeated scans are gone.

The price: an acknowledged put whose apply was in the lost batch used to be served by luck, and now needs `quarantine restore`. Survivors of 0.2.0 have no proof. Rewriting them all, as for 0244dab, would copy all cold data once,
to spare one command after a triple fault; we did not.

Wrong guess: that the unproven versions which the source lists need no more care. A full store then refused to install the record of its own last write, which it used to have as a record. They now stay listed until installed, and count as claimed.

## Restore

An independent tester broke the first version within minutes, never by a lost copy but by a harmful restore:

| Finding | Change |
|---|---|
| A second `restore --overwrite` brought back the superseded version | A restored version stays while an older one of its key does |
| A key that was deleted after the fork came back | The voters are asked for its tombstone |
| Found later by reading: it also came back once that tombstone was purged | An absent key is a conflict unless both histories are in one term at the purge horizon. Comparing the horizon with the version's index is no proof, since the fork may lie far below it. `--create` is for the rest, because `--overwrite` would replace newer values too. |
| One node holds only some records of an S3 upload. Restoring them made 3 of 8 readable objects unreadable, and a restored bucket deletion removed later objects. | Only objects and new buckets are restored. A multipart object becomes a plain one, since a restored manifest would race the sweeper. (The first fix restored the parts and checked them before the manifest.) |
| The tail of a copy whose fork only the term ends showed was filed as truncated | The first absent record marks the copy |
| `safe-to-destroy` ignored the quarantine | It refuses |

## A disk that is not mounted

A node on an empty directory cannot be told from one with a new disk, so nobody guesses: the earlier store stays a past member, and clients report no loss while a row names one. `declare-lost` without a target gives it up.
The primary skips its verification of all payloads for such a member, whose release deletes nothing; otherwise every disk replacement would read the whole group once more.

## Cost

One run each on a loaded machine, 3 nodes on tmpfs, 2 groups, objects of 1,000 bytes, so the times are rough:

| Forked versions | Restart of their holder until clean | `list` | `restore --all` |
|---|---|---|---|
| 1,000 | 0.6 s | 0.02 s | 0.6 s |
| 50,000 | 3.9 s | 0.3 s | 21 s |

`restore` writes one key at a time, so it pays a sync for each on real disks, and the command holds the whole listing in memory. A failover adds the truncated entries' bytes to a write that happens anyway; its stall was not measured separately.

## Checks

One of 200,000 seeds (8039040) found that a version stayed without its payload if its group pulled that between the attempt to copy it and the drop. The drop now repeats the attempt.

The simulator checks each drop of an intact, acknowledged put. In 94 of 20,000 seeds only a quarantine held such a write. The mutant `erase_other_lineage` fails at seed 539.
`erase_truncated_entries` survived 14,454 seeds, since it needs a fork whose only remaining holder has not applied the write and has seen no abandoned epoch; a unit test and the model catch it.
