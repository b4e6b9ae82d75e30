# Damage to the index and the journal

## The problem

A wrong checksum in any index block ended the process, and the next start dropped the index. The journal from segment 1 on is usually gone,
so the store came back empty with a new ID, and then deleted its intact segments and blobs as unreferenced. The scrub read only the `K` entries, so
the first reader of a damaged `I` entry was a refill: just when one other copy was already gone. One flipped bit during a disk replacement left 48 of
48 groups waiting for `declare-lost`. A damaged synced batch likewise dropped every later batch and the store's ID.

## Options for the index

| Option | Cost | Verdict |
|---|---|---|
| Let lookups return errors, and refill the group | An error path at every call of `Lookup` and the scans | No. One bit would still cost a voter, at the worst time. |
| Rebuild `I` from `K` and the reverse | Nothing on the hot path | Not enough: a small group has both in one sector, and it does not cover the checkpoint or results. Kept as the second line. |
| Rebuild from the segments | A read of all segments | Not exact: a survivor has no term or metadata, and collection drops tombstones and blob records. Kept as the third line. |
| Two copies of each run | Twice the index's space and writes | No. It is the only option that also covers a lost file, but a full store pays for index bytes with garbage collection. |
| XOR parity | 1 sector a stripe | No. The `I` and `K` entries of one key are often in two sectors of one stripe. |
| Reed-Solomon, 4 sectors for 64 | 6% of the index; 25% of a 32 KiB file | Chosen. ISA-L was already linked. |

The parity is a trailer. Readers find everything by the manifest's sizes, so old files are valid files without it, and no format version changes.
A truncation takes the parity first, then the tables, which the blocks determine, and only then entries. The manifest and the checkpoint entry
are the two parts without which nothing else has a meaning, since index keys name instances and not groups. They get a second file.

A read only reconstructs in memory. The scrub writes the whole file again and switches the descriptor with `dup3`, which is one path for bad
sectors, deleted files and files without parity. A repair in place would have needed three.

`store_benchmark objects --objects 1500000 --object-bytes 100 --batch 256 --operations 500000`, alternately, on tmpfs and a machine with a load of over 100:

| | Before | After |
|---|---|---|
| Create, CPU µs | 5.78, 4.92, 5.02 | 4.84, 5.29, 6.20 |
| Overwrite, CPU µs | 9.75, 11.45, 8.48 | 8.51, 8.97, 11.55 |
| Read, CPU µs | 6.72, 5.01, 5.00 | 5.42, 5.90, 4.76 |
| Used after the creates, MB | 449, 462, 453 | 469, 467, 477 |

The times differ by less than their noise, which is about 20%, so this excludes only a large cost. Each manifest costs one more `fdatasync`, off the write path.

## Options for the journal

Parity for each batch would add a sector to each sync. But a CRC32C locates one flipped bit by itself, so that case needs no new bytes. Random damage to n bits passes
for one flipped bit with a probability of n / 2^32, and must then still parse. A torn batch is common and a zeroed range inside a string does parse, so only
batches that are known to have been synced are corrected.

The first idea for a lost batch was to skip it and replay the rest. That is wrong: an apply names no index, so after a lost append or apply it applies
another entry, and a snapshot after lost records claims records that are absent. Only one thing can be proved across a gap: two entries of one term with consecutive indexes
are from one log. So those appends extend the tail, and the primary commits them again. Every other group with later appends is damaged.

## What the group layer learns

A new store ID gives up every vote. Instead, the start skips a boot count, which voids the proofs of an intact disk without a new interface, and is durable
by itself. A damaged group gets a lineage of its own, since a member of another lineage already answers nothing, is rebuilt, and keeps its payloads.
`kNoLineage` would not do, because it means that the position and the tail are gone.

Without more, a deleted run file beside a replaced disk still needed `declare-lost`, although the third copy was whole. The damaged copy knows its
position, so its report counts when an intact log is at least as new.

Two faults came from reading the code that takes a member without history for a member from before rule X:

- A row names the source of its lineage for ever, so that source, once damaged, would have started the lineage again from its incomplete records.
- A voter without history was no possible holder of a damaged entry, so a committed entry could have been dropped.

One came from the sweep, in 1 of 12 seeds: the scan of the segments offered every old operation to a damaged group, and brought back an erased key
from a survivor although that group's index was intact. Old operations now count only for keys in a lost range.

## What is left

Damage beyond the parity that a running node meets makes it execute itself again. Salvaging in place would need the error paths of the first option,
and replacing a group's records under a running replica. To other nodes it is a process crash.

## The oracle of the test for lost batches

That test failed with some seeds, was loosened, and still failed with 2 of 60. The store was right each time. The workload drew a random term for each
entry, so a lost batch could replace entry (2, 66) by (3, 66), and a later (2, 67) then seemed to continue the old one. The protocol never writes such a log.
The workload now raises the term with each truncation, and the oracle is exact: a group has one of its earlier states, or the applied part of one
with the rest of the final log as its tail. 100 of 100 seeds pass.
