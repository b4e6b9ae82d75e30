# A truncated put displaced the last copy of an acknowledged payload

**Found by** an independent model tester of the core. Two disks of a group were replaced and were still pulling payloads when the third node lost its index, or one journal batch. A key that also had a put that never committed was unreadable for good.

**Cause.** The salvage kept the version of each key with the highest index. The acknowledged payload became garbage, and its blob was released. The rebuild then installed the right record without a payload.

**Fix.** No local rule can tell the committed version, since garbage collection may have removed the evidence. So every other payload of a damaged group is unclaimed and counts as live until the rebuild has passed its index, and
a record that the rebuild installs takes its payload from there. The salvage releases no blob.

**Rejected.** Suspending garbage collection would free nothing until the last group is rebuilt. An operation that names the payload's location is not replayable, since a start drops survivors that no checkpoint covers.

An independent model tester of the fix found two faults in its first version:

| Fault | Fix |
|---|---|
| It freed the payloads only at the end of the rebuild. A node whose garbage filled its free space skipped the records that it had missed, and so never got there. | Each page frees the payloads of its range, except those of skipped records |
| A past member is never rebuilt, so nobody could pull its unclaimed payloads, or [its blobs](salvage-strands-blobs.md) | It serves both. The receiver verifies them. |

**Cost.** A start with a damaged group reads the operations of all segments once more, and holds the key of each unclaimed payload in memory. The group's garbage takes space until its rebuild, so a node that was nearly full may be marked as full. Each claimed payload is one read on the node's thread.

**Tests.** `tests/promises/test_salvaged_last_copy.py`, `SalvageTest.UnclaimedPayloadOutlivesGarbageCollectionAndRestarts`.
