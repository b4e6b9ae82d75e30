# A node took another's read error for the absence of a payload

**Found by** an independent model tester of the core, who showed the false code 8 and the failed download, and found the loss by reading. A model then reproduced that too.

| Symptom | Cause | Fix |
|---|---|---|
| A get through the primary's relay exited with 8 while the former member's reads failed (P25) | A node answered `kPayloadMissing` to every other node | A relayed request, which unlike a node's own names a row, is answered as a client's |
| A relayed download ended with code 10 after its object was replaced (P33) | A relayed read did not postpone the release, and the primary forgot a member that it had released | Both now happen |
| The acknowledged value before a lost write was discarded while both of its holders had read errors (P1) | The primary took those replies, and its own failed read, for denials | A node answers `kInterrupted` for a read error. Such a copy still serves its readable blocks, but the primary keeps waiting for it. |
| The get of an inline object exited with 8 while all three nodes had read errors, and the primary treated an inline previous value likewise | After one failed read the record was missing, and the node denied it without reading | The node reads the kept bytes again, and refuses instead of denying if that fails |

**Cost.** If a write is lost and every copy of the previous value stays unreadable for good, the group waits until those disks are replaced or declared lost.
An independent model tester showed that its other keys wait too (`test_permanent_read_errors.py`, expected to fail). No fix was tried, since giving up could discard the last copy.
A node of an earlier release does not ask a copy that answers `kInterrupted` for single blocks.

**Still open.** An independent model tester of the read-error and drain fixes made an inline object permanently unreadable on all three nodes. Its get gives code 4 at the timeout instead of code 8 (P25), because since cc2a0f1
a node cannot distinguish that from an error that ends. No fix was tried: a time limit would bring back the false code 8, and so would code 8 at the client's own timeout, after which an application may discard an intact object. `tests/promises/test_unreadable_inline_object.py` is expected to fail.

**Tests.** In `tests/promises`: `test_relayed_read_error.py`, `test_relayed_download_of_replaced_object.py` and `test_lost_write_beside_read_errors.py`.
