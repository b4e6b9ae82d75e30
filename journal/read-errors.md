# Read errors, damaged inodes and absent files

## The problem

The store treated every failed read as proof that the bytes were gone. With `EIO` injected into `pread` on three nodes, one
get unlinked all 3 files of a blob, although the next read would have succeeded. Reading the code found more of the kind:

| Place | What was lost |
|---|---|
| A missing inline record | Its location, so garbage collection dropped the bytes |
| Garbage collection, after a damaged batch header | Every intact payload behind it in that segment |
| A staged blob that no record used yet | The file, which may be one of the 2 copies of an acknowledged write |
| A blob with one bad block | All other blocks |

Two related faults did the opposite, and counted what was gone. `open` of a damaged ext4 inode fails with `EBADMSG`, which was no
damage to the store: the blob was never repaired, and its deletion ended the node after every start. And a node without `blobs/`
was a complete copy until the scrub came by, 10 minutes later at best.

## Unreadable bytes

| Option | Why not, or why |
|---|---|
| Retry for longer | The node's thread reads too, and no timeout is long enough for a storage network that is away for minutes. Three immediate attempts stay, for single errors. |
| Return the error and change nothing | A bad sector would never be repaired, and the node would count as a copy. |
| A set of suspects in memory | A restart would count them as complete again, and the set has no bound. |
| Rename a damaged blob file | That fails for a damaged inode, and adds a step that a crash can cut. |
| **Mark the record missing, and keep the bytes** | Chosen. Peers repair it as before, and a pass reads the kept bytes again each second. |

It needed no new format. The operation that marks a record as missing now inherits the location of the version before it, live and
in replay. A damaged blob was already listed as released; it is just not deleted while its record lacks it. Its replacement is renamed
over it first and registered afterwards, the reverse of a new blob. Otherwise a failed replacement would release the old file, and
a crash would make it complete.

My first version lost the location again. A scan of missing records put them into the cache with location 0, to save a refill one
index lookup for each. The test that restarts during the error found it. That shortcut now applies only to a group that has had no
missing record with a location since it last had none at all, which includes every refill of an empty disk.

Garbage collection keeps a victim that it could not read completely. Later attempts, after 1 s and up to 5 minutes, take the payloads
from the records instead of the batches. That reads the whole index, but only after damage. Searching the segment for the next valid
header is cheaper, but misses the payloads of the damaged batch itself.

## Blocks

A damaged file still serves its intact 64 KiB blocks. When no node can supply a chunk, recovery asks for single blocks, and at last
reads its own file. The own file matters: if each block is intact on only one node, no node could finish without it.

## Damaged inodes

On ext4, such an entry cannot be opened, unlinked or renamed over; each needs the lookup that fails. So repair needs another name.
Replacing the parent directory by a copy without the entry takes time for each sibling, and is impossible for the entries of a mount
point. I chose one rule in the file layer: a damaged inode counts as absent, and `NAME+` stands for `NAME`. All code above it already
handled absent files. The exception was `identity`, which holds the journal's salt, so it now has a backup file.

I checked it on ext4 images with a changed byte in the inode of `identity`, `sync-mark`, `staging`, `blobs`, a blob directory, a blob,
`segments`, a segment, `index` and an index file, and in a block of two directories. That found what the injected errors had not: the
test bed's sync tracker threw an exception from `std::filesystem::exists`.

## Absent files

Looking up each blob at a start would make it as slow as the store is large. The store already knows each group's count and bytes of
blobs, and each segment's size. A start compares the count with a directory listing, and reads records only after a mismatch. A
background pass also compares sizes, which finds truncated files and damaged inodes. It pauses for 200 times its own duration, at
least 1 s. A start used to fill a short segment with zeros, which hid the loss from the next start; it no longer does.

These repairs are journal operations. The node detects a rollback by comparing the store's durable sequence with what it had
acknowledged, so a restored copy without `blobs/` could have reached that number by marking records as missing. The store therefore
reports the sequence that it found until the node first requests a sync.
