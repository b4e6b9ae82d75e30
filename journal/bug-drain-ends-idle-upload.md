# A drain ended an upload that was between two chunks

**Found by** an independent model tester of the clients. If all three voters of a group moved while a slow S3 put or a piped `put` waited for its input, it failed with 503 or code 4.

**Cause.** A former member deleted its copy of the group, with the staged bytes, as soon as the new voters were complete. Only downloads postponed that. An idle client learns of the move from its next size query, up to 3 s later.

**Fix.** A chunk or size query of an incomplete blob postpones the release by 10 s, unless space is short. The client copies the bytes to the new voters, and each then replaces a former voter among the holders, so that the queries end.

An independent model tester of that fix ended the upload directly after the move. The former members then deleted the complete blob while the new voters copied it. So a node's read of an unused blob postpones the release too (`tests/cluster/test_put_ending_after_drain.py`).

A second model tester let only one former voter complete the blob. The client then has that node forward the chunks, which postponed nothing, and the put failed with code 4. `StageServer::CopyChunk` now postpones the release too (`tests/cluster/test_put_after_drain_beside_slow_voter.py`).
All holders had also deleted the blob in 1 of that tester's 9 runs without a fault. That has another cause, which is unknown: with this fix, 1 of 57 such runs still gave code 4, on a busy machine.

**Cost.** A former member with a running upload keeps the group about 10 s longer, or until the upload ends if its client is of an earlier release or reaches fewer than three voters.

**Open.** Two other model testers stopped the drained nodes as soon as `safe-to-destroy` succeeded. The upload then fails with code 4 at its timeout, and is not applied, unless it has copied its bytes by then.
The monitors do not know of staged bytes, and the rows no longer name those nodes. No fix was tried; the second test is expected to fail.
Another found that only the former member that is being read keeps a complete blob beyond 10 s, and only until it restarts (`tests/cluster/test_put_after_drain_beside_restart.py`, expected to fail).
The write's timeout also runs while the new voters copy a complete blob, which the client does not see. A model found that in a test with 64 MiB at 30 Mbit/s, whose three copies take 56 to 61 s:
the put gives code 5 at 60 s. No fix was tried (`tests/cluster/test_put_timeout_during_copy.py`, expected to fail).

**Tests.** `tests/s3/test_slow_put_during_drain.py`.
