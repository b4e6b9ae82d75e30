# `restore-previous` never succeeded after `declare-lost`

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a node was declared lost and drained, `get` of an object without an intact copy timed out instead of exiting with 8, and `restore-previous` refused to restore it.

**Cause.** The client takes a payload for lost only if every member of the row is up and lacks it. The destroyed node stayed a past member, since the group never became complete.

**Fix.** A member that is down does not count if its generation has ended, as in the nodes' own `Replica::MayReturn`. A target that is down still counts until it is drained, since a new store may have received the payload.

**Cost.** None.

**Former stores.** An ended generation [can return](former-stores.md), so this might give a false code 8. On real processes, with the last intact payload on such a store, a get timed out while the node was down,
also after a start on an empty directory and a `replace`. Gets during and after the return succeeded. While the node ran on the empty directory, a get exited with 8, by the rule for members that are up, which this fix did not change:
nothing tells that state from a replaced disk.

**Still open.** If that node is drained, starts on an empty directory and stops again, a get also exits with 8. Nothing is deleted, and the get succeeds once the disk is back. The map shows this node exactly as one that was declared lost.
Its released encoding has no room for the difference, and without this fix `restore-previous` never succeeds. The monitors could drop a declared member from its rows instead, but then nothing would fetch the last copy if that disk is found.
`tests/promises/test_last_payload_on_former_store.py` is expected to fail.

**Test.** `tests/promises/test_restore_after_declare_lost.py`.
