# `restore-previous` never succeeded after `declare-lost`

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a node was declared lost and drained, `get` of an object without an intact copy timed out instead of exiting with 8, and `restore-previous` refused to restore it.

**Cause.** The client takes a payload for lost only if every member of the row is up and lacks it. The destroyed node stayed a past member, since the group never became complete.

**Fix.** A member that is down does not count if its generation has ended, as in the nodes' own `Replica::MayReturn`. A target that is down still counts until it is drained, since a new store may have received the payload.

**Cost.** None.

**Former stores.** An ended generation [can return](../former-stores.md), so this might give a false code 8. On real processes, with the last intact payload on such a store, a get timed out while the node was down,
also after a start on an empty directory and a `replace`. Gets during and after the return succeeded. While the node ran on the empty directory, a get exited with 8, by the rule for members that are up, which this fix did not change:
nothing tells that state from a replaced disk.

If that node was drained, started on an empty directory and stopped again, a get did exit with 8: see [loss-reported-beside-down-node.md](loss-reported-beside-down-node.md).

**Test.** `tests/promises/test_restore_after_declare_lost.py`.
