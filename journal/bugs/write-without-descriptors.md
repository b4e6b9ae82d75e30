# A node exits if it cannot open a file for a write (open)

**Found by** CI under a load average of over 100: `test_unreadable_copies.py` lowered the descriptor limit of running nodes to 3, and one exited with
`cannot open staging/20: Too many open files`.

**Cause.** `BlobStore::HandleWriteError` ends the process for every error but a full disk or damage. The [descriptor budget](../node-budget.md) keeps a node below its limit,
so this takes a limit that is lowered below the node's current use, or a full file table of the machine. Nothing is lost, and the group fails over.

**No fix was built.** Failing the chunk would only move the exit: the completion of a blob, a new journal segment and a checkpoint open files too, and have no path
for a retry. Waiting inside `CreateFile` and `SyncDirectory` would leave the other opens, and could block the node's stop.

**Tests.** `test_write_without_descriptors.py`, expected to fail. `test_unreadable_copies.py` is about reads, and met this bug only if the third voter was still writing
a put of its setup. That setup now ends with `wait-clean`; its fault and its assertions are unchanged.
