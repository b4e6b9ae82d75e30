# Three consecutive crashes fail a paused put from a pipe

**Found by** an independent model tester who followed earlier leads. The put gives code 4 and is not applied, although `wait-clean` succeeds between the crashes. It succeeds with 4 s after each restart.

**Cause.** A crash empties `staging/`. `UploadOperation::HandleDisconnect` skipped an idle holder, which was asked for its size only every 3 s, and `wait-clean` ignores uploads.

**Fix.** After a disconnect the client asks that holder for its size every 100 ms until it answers, and then copies the bytes to it. The case failed 4 of 4 runs before, and passed 26 of 26 after.

**Cost.** Ten small requests a second for each paused upload and holder, until the holder answers or is marked down.

**Second fix.** The put still failed if the other two voters crashed before that copy ended, as on links of 30 Mbit/s. Staged bytes with a [lease](../blob-leases.md) now outlive a crash, so `wait-clean` need not know of them.

**Test.** `tests/cluster/test_streamed_put_during_crashes.py`, `tests/cluster/test_streamed_put_during_site_failure.py` and `RetainedBlobTest`.
