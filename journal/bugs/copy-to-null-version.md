# The copy to the version `null` ran inside requests

**Found by** independent model testers of the gateway's data paths and of buckets.

| Symptom | Cause |
|---|---|
| 250 conditional puts of one older object failed for 50 s | Each replaced the copy, and its pointer required that the copy was still its own |
| An object of 64 MiB could never be deleted within a client's timeout | A disconnect discarded the copy |
| A thumbnail's put failed beside deletes of clips | All copies of a thread shared 32 MiB |
| A put that got 412 restarted the object's age | The copy preceded the condition, and the pointer is a new record in the feed |
| A crash of the gateway left a second copy, which `usage` counted | The copy and the pointer were two writes |

**Fix.** One entry writes the version and the pointer, and the version takes over the payload ([moves](../../docs/protocol.md#g-batches)). Conditions are checked first. The copy remains for cluster version 3, and for a payload that cannot move.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| How does a store know that two records name a blob? | A count. A salvage sets every record again, so it cannot tell a second user from the first. Erasing the source when the target arrives: a copy that starts a lineage inside a catch-up would lose an acknowledged key. | The target names its source, the checkpoint names the target, and a release looks the other up. A wrong link is harmless. A blob moves once, since a member that misses two moves could not link the ends. |
| Inline payloads | A shared location. Garbage collection, sorting and a salvage find a payload by the key and index in its segment. | The entry carries the bytes, at most 128 KiB. |
| Rule O: the entry commits without those bytes, and the pointer replaces the acknowledged object | A retained value, which needs an operator. A second put, which changes the version. | Peering repairs the entry from the source, which is not replaced before the commit. |
| A rebuild erases the source's record pages before it reaches the target | | A pair of live voters confirms the blob before the append, as for any blob. A blob that is lost does not move, so `restore-previous` still works. |

Only gateways and admins may move: a native client reads a used blob only under its key, so a move would end its download.

`ValueRetainer` still copies. A retained blob could be a record with `.moved`, which the store would handle. But the previous value may itself have moved, and an inline one needs the shared location.

**Cost.** Disk format 6. An inline object takes a refused write first, since only the primary knows the payload's form.
The delete of an older object of 4 KiB, 1 MiB and 32 MiB took 65 to 67, 50 to 52 and 50 to 54 ms instead of 66 to 70, 89 to 96 and 269 to 333 (three alternating runs; 1 ms messages, 8 ms syncs, a busy machine).

**Tests.** `test_null_version.py`, `test_null_version_during_upgrade.py`, `MoveTest` and `MovedBlobTest`. Both simulators send moves.
