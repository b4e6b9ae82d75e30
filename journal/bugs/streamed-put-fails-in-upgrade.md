# A streamed put fails if it lasts through the upgrade from 0244dab (open)

**Found by** an independent model tester of the operator's tools.

**Symptom.** A put from a pipe exits with 4, "every node that held the staged bytes failed", once all 3 voters of its group have restarted. Nothing is stored. The same restarts pass on this release alone.

**Cause.** A node of 0244dab serves only complete blobs, so the client cannot [copy the prefix](../surviving-uploads.md) to an upgraded node, and it saves no staged bytes when it stops.

**Why it is open.** No change was attempted. The bytes are only in the pipe's past and on nodes whose code cannot change. The client could keep all of them, which breaks its bound on memory.
An upgraded node could adopt the old `staging/` files, but those are unsynced and have no stored checksums.

**Test.** `tests/cluster/test_streamed_put_during_upgrade.py`.
