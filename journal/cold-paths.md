# A start, and the flushes of a medium put

The figures are from the [device model](device-model.md).

## Replay

A start read each batch's header and then its operations, one after the other. The larger cost was less visible: a group with any uncached blob must know the previous record of each key that changes, so the replay made one
serial index read for each overwrite and delete.

| Option | Verdict |
|---|---|
| Read 16 MiB of journal ahead | Built. 500 batches of 40 KB take under 125 requests. |
| Parse the journal once before, and queue all index blocks sorted by offset | Built. It needs no format change. Flash reads them in parallel, and a hard disk in one sweep. |
| Journal the previous record with each apply | It would remove the lookups, but enlarge every apply. Not built. |
| Smaller checkpoints | More index runs and merges on every node, for the sake of hard disks. Not built. |

With 2 million objects and 22,500 overwrites to replay, a start takes 8.8 s on the hard disk; one seek for each overwrite would be 180 s. The sweep grows with the index, so a full hard disk still misses 10 s. I did not measure the two
changes apart. On flash, 7.5 million objects start in under 1 s and 400,000 packed blobs in 0.2 s. Both are linear, and a full node would take up to 17 s. The pack tables are inserted under one mutex, which is the next thing to remove.

## Blob directories

A start listed every blob directory, to find lost files before it served. A million names are 13,000 pages in hash order: 107 s on the hard disk by the model's constants. The first audit in the background repeats that check
with the inodes, and until it has ended the group is no complete copy. So the start now lists at most 4,096 files. I first removed the listing altogether, but small stores then served with a lost pack unnoticed
for a moment, and gained nothing. With a million files on the hard disk a start takes 2.9 s, mostly for the syncs of 96 directories.

## Two flushes for a packed blob

A put of 200 KB flushed the pack, the journal with the registration, the pack's table, and the journal with the entry. The contract is that a complete blob is durable and whole, so one flush must do for
everything before the entry, and a start must then cope with an entry whose bytes are torn or whose registration is lost.

| Option | Verdict |
|---|---|
| Put the location into the registration, and write the table later | The blob would be complete before it can be found. That changes the protocol's assumptions. Not built. |
| Find unregistered entries by comparing counts, as for surplus blobs | The counts include blob files, so one large object hides a torn blob. Not built. |
| Stamp each entry with a journal sequence | An entry has 6 free bits. Not built. |
| Flag the entry, and clear the flag at the next checkpoint | In a fragmented store nearly each blob is in another pack, so that is a third flush again. Not built. |
| Flag the entry, and clear the flag without a sync soon after the registration is durable | Chosen. A lost clear only costs the next start a scan of that group's index. |

On three nodes a put went from 11.97 to 6.00 flushes, and its median from 4.5 to 3.5 ms on flash (160 puts, one run each). It writes one more page.

Three traps:

- A removal is not journaled. If the same blob comes again, the replay still lists it as released, and would delete a copy that was acknowledged. Blobs that were removed since the last checkpoint therefore take the old path.
- My first version journaled the recovered registrations during the start. A full disk would have blocked that start. They now wait for the first other mutation.
- The store no longer holds only a prefix of its operations after a crash: a later packed blob may be there as unused. The crash test had to allow exactly that.
