# A drain ended an upload that was between two chunks

**Found by** an independent model tester of the clients. If all three voters of a group moved while a slow S3 put or a piped `put` waited for its input, it failed with 503 or code 4.

**Cause.** A former member deleted its copy of the group, with the staged bytes, as soon as the new voters were complete. Only downloads postponed that. An idle client learns of the move from its next size query, up to 3 s later.

**Fix.** A chunk or size query of an incomplete blob postpones the release by 10 s, unless space is short. The client copies the bytes to the new voters, and each then replaces a former voter among the holders, so that the queries end.

An independent model tester of that fix ended the upload directly after the move. The former members then deleted the complete blob while the new voters copied it. So a node's read of an unused blob postpones the release too (`tests/cluster/test_put_ending_after_drain.py`).

A second model tester let only one former voter complete the blob. The client then has that node forward the chunks, which postponed nothing, and the put failed with code 4. `StageServer::CopyChunk` now postpones the release too (`tests/cluster/test_put_after_drain_beside_slow_voter.py`).
All holders had also deleted the blob in 1 of that tester's 9 runs without a fault. With this fix, 1 of 57 such runs still gave code 4, on a busy machine: see [put-fails-while-voters-copy.md](put-fails-while-voters-copy.md).

**Cost.** A former member with a running upload keeps the group about 10 s longer, or until the upload ends if its client is of an earlier release or reaches fewer than three voters.

**`safe-to-destroy`.** Two other model testers stopped the drained nodes as soon as it succeeded, and the upload failed with code 4. The monitors do not know of staged bytes, and the rows no longer name those nodes.
The command now also asks the named nodes that are up for the new gauge `groups_with_uploads`, and waits until its timeout for that to be 0. That delays it by about 10 s after a large put, and by 2 s for a node that does not answer.

**A suspended client.** An independent model tester of the read-error and drain fixes suspended the client for over 10 s. `safe-to-destroy` approved the drained nodes, and after they were killed the put exited with 4 (P27, P47).
The put also fails if they keep running: a suspended client sends no size queries, so the postponement ends and they delete the staged bytes. The put is not applied. Without the drain it succeeds.
A [lease](../blob-leases.md) now keeps the copy, and `safe-to-destroy` waits for it (`tests/cluster/test_suspended_put_during_drain.py`).

**Tests.** `tests/s3/test_slow_put_during_drain.py`.
