# Read errors during a start drop intact batches

**Found by** an independent model tester of the store's start. Reads of `segments/` failed with EIO only while nodes started. On both holders of a write, the group then needed `declare-lost`; on all
three nodes, every object was lost.

**Cause.** The replay took three immediate failures of a read for a lost batch. The start committed a checkpoint without the batch and renewed the store ID, and garbage collection later freed the bytes.
The same held for a failed `open` of a segment, and for the reads of the index, both manifests, the sync mark, `truncated-entries` and the salvage's scans.
The identity was safe, since the start refuses without a valid copy, and so were packs and blobs, which are read again later.

**Fix.** `ReadErrorGuard` covers all those reads in the file layer. It repeats a failed read for up to 2 s in each start. The error then counts as a bad sector only if the read fails between two successful
reads of a new, synced and evicted file in the same directory. Otherwise the start fails before it commits anything, and the next start finds everything. A failed `open` of a segment fails the start too.
If batches are skipped, each unreadable segment gets a hard link in `damaged/`, and is neither reused nor deallocated.

**Cost.** A start with a bad sector takes 2 s longer. A node does not start while its device reads nothing. A linked segment takes space until the operator removes it.

**Regressions of the fix**, found by an independent model tester of a node's start:

- The probe needed a free block, so a node with one bad sector never started on a file system that another program kept full. Without space, the probe is now a direct read of a nonzero block of
  an existing file in the same directory. A readable file in another directory would not do: errors in all of `segments/` would drop batches again.
- Each failed read synced two new files, so 2 MiB of bad sectors and syncs of 4 ms made a start take 28 s. A start now writes one probe file for each directory, and evicts it before each read.
- A linked segment counted twice as used space (P67): a node with 30 MB of files reported 50 MB. `FileAuditor` now skips a file in `damaged/` while it is also in `segments/`.

**An error that spares new files,** outlasts the 2 s and ends later looks like a bad sector to the node. If all holders of a write started during one, their group needed `declare-lost`, which discarded the write (P1).

The node now decides by what the salvage would cost. Before it drops batches or damages a group after a read error, it inspects the other voters of every group (`CheckOtherVotersHaveHistory`).
If a blocking set of them has complete copies in each, those hold every committed write, and the start goes on. Otherwise it fails before it drops anything. Two such nodes cannot approve each other, since neither answers.

The first version checked only the groups in which the node was a voter. An independent model tester of a node's start showed that a former member with the last inline payloads of a group then dropped them, and gets
failed with code 8 for good (`test_start_of_a_former_member_fails_while_the_voters_lack_payloads`). The row may omit such a member, and the lost batches may include the creation of its copy, so every group is checked.

The same tester found two regressions with an unreadable index (`test_unreadable_index_at_start.py`):

- Each refused start left its copies of the damaged run files, so a restart loop filled the disk and the node never started again. A salvage now first removes the run files that are newer than the manifest.
- Two nodes with bad index sectors waited for each other, and all groups were down. Without lost batches the node knows its damaged groups and the end of each log. It now checks only those,
  and one complete voter whose log reaches as far suffices.

It also found a lost write (`test_unopenable_index.py`): EIO from `open` of a run file counted as damage but not as a read error, so all three nodes dropped the file unchecked. `ReadErrorGuard` now records it.

**Open regression.** The two nodes still wait for each other if both are ahead of the third voter, even where their damaged groups differ. They also do after a power cut of a cluster of three, where the monitors
boot no node until a second one registers, and a node that has not booted shows its logs only to monitors. If no monitor has its map backup, the monitors wait for every node, so one such node suffices. `--discard-unreadable-data` ends all three. A fix needs nodes that answer these inspections earlier, for which there was no time.
Comparing only the checkpoint's position is unsafe: if both copies of one group become damaged, `declare-lost` prefers the stale voter's whole log.

| Rejected | Why |
|---|---|
| Refuse every such start | One bad sector in a healthy cluster would need an operator (P18) |
| Replay the segment from `damaged/` once it is readable | The copy is damaged and of a new member by then, so `declare-lost` prefers the stale voter's whole log |
| Undo the salvage at a later start | It would discard what the new store has acknowledged in other groups |
| Let `declare-lost` refuse while that segment is readable | Nothing could bring the write back, so the group would stay down for good |

Its cost: a node with a real bad sector in its journal or index does not start while no monitor answers, another voter of one of its groups is down or incomplete, or two voters of any other group are. Its groups lack it meanwhile.
If that lasts, as with bad sectors on two voters or an object without any payload, the operator starts it with `--discard-unreadable-data`.

**Still open.** A start that skips unreadable batches still needs free blocks, for `damaged/`, a new segment and a checkpoint. On a file system that stays full it exits; before the fix it waited for space
(`test_full_node_starts_with_an_unreadable_segment`).

**Unverified leads**, from reading only:

- A node that restarts itself keeps its arguments, so `--discard-unreadable-data` also skips the check for later read errors.
- The check accepts the map of any monitor, so a stale one may name former voters.
- `InspectAllNodes` keeps only the replies to its last attempt, which has the shortest timeout, so slow links may cause refusals.

See also [unlocated-payloads.md](unlocated-payloads.md) and [start-beside-lost-object.md](start-beside-lost-object.md).

**Tests.** `test_read_errors_during_replay.py` and `test_used_space_with_linked_segments.py` in `tests/promises`, and `StartReadErrorTest`.
