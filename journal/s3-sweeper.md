# The sweeper: proof, time and full disks

This protocol has been replaced: see [s3-batch-uploads.md](s3-batch-uploads.md) and [s3-garbage-records.md](s3-garbage-records.md).

Of the options below only the chosen ones were built.

## Absence is no proof

The sweeper released the parts of a multipart object when the object's key was absent. That key is also absent after its
group was declared lost, and the parts in other groups may then be all that is left.

| Option | Why not |
|---|---|
| A delete of a multipart object leaves a marker | A put that replaces it, followed by a delete, leaves none |
| Every delete leaves a marker until a sweep has passed | Twice the writes, slower listings, and a full disk refuses puts |
| A delete looks for a pointer to the key's upload | A second group for every delete |
| Ask whether the key's group has lost data since the write (chosen) | Needs `Client::Locate` |

The map already records each group's lineage, and versions carry terms from the same sequence. Absence is proof if the
lineage is no newer than a term in which the key existed. If the sweeper sees an object survive a loss, it records the new
lineage, so that a later delete frees the parts. An object that is deleted before that keeps them, which is the safe error.
A lost upload record is rebuilt from its object. A record is deleted after its parts, not before.

## Time without wall clocks

Both timers compared wall clocks. A gateway that was 7 days ahead would abort every upload, and one an hour ahead cut downloads.

| Option | Why not |
|---|---|
| The nodes' clocks, or a median of several | Still wall clocks |
| Each gateway times uploads in its memory | 7 days never pass if gateways restart more often |
| A shared clock, to which each gateway adds all the time since it last read it | A paused gateway makes it jump, past a timer that started meanwhile |
| A shared clock, advanced only by time during which its record was unchanged (chosen) | Runs slow when gateways are down |

The clock is in the record through which sweepers take turns. The first pass that sees an upload stores the clock's
reading in it, which is one write for each upload that lives across a pass. The record has no `s3.v1` entry, so sweepers
of that layout stop at it, and their bugs with them.

## Full disks

After every multipart object had been deleted, a full cluster stayed full: the sweeper, an abort and DeleteBucket each
write a record first, and a full disk refused every put.

| Option | Why not |
|---|---|
| Free space with deletes alone | An abort must win a compare-and-swap against a completion, and the grace period needs a stored start |
| Admit every small put down to half of the reserve | Ordinary empty objects would use it up, and then the same deadlock returns |
| Admit only replacements that do not grow | A cluster that filled under the old layout could never create the sweeper's record |
| Marked replacements that do not grow always; marked growth within an allowance for each group (chosen) | |

The records are shaped for the first rule: timers have a constant size, the sweeper's record is padded, and a released
upload drops its headers. `SweeperTest.FreesEverythingOnFullDisksWithoutGrowingAnyRecord` runs with no allowance at all. The
allowance is 32 KiB, or 4 KiB once half of the reserve is gone; it is in memory, so a new primary starts with a new one. The
mark is a metadata entry because the write request has no spare field.

One case remains. If a completion that replaces an existing object stopped before its write, an abort must finish it,
because a delayed write could still apply. Exhausted disks refuse that payload, so the abort fails until the key is
deleted or any space is freed. For a new key, the abort deletes the placeholder instead.
