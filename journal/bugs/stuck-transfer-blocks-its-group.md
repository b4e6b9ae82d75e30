# One stuck transfer blocked all others of its group

**Found by** a model developer, who noticed that the fix in [stuck-uploads-block-window.md](stuck-uploads-block-window.md) had moved the second transfer of `LeasesOfStuckTransfersExpire` to another group.

**Cause.** A stalled group got no lease, so no healthy transfer could deliver the chunk that ends the stall.

**Fix.** All stalled groups together get one lease in each lease timeout. Transfers that have not started come first.

**Cost.** One chunk of the window can be stuck while a group is unavailable.

**Tests.** `TransferWindowTest.LeasesOfStuckTransfersExpire` in its first form. `StalledGroupGetsOnlyProbesUntilAChunkArrivesOrItsTransfersEnd` replaces the test that demanded no lease at all, which contradicted it.
The bug was not reproduced on real processes.
