# Three consecutive crashes fail a paused put from a pipe

**Found by** an independent model tester who followed earlier leads. The put gives code 4 and is not applied, although `wait-clean` succeeds between the crashes. It succeeds with 4 s after each restart.

**Cause,** by reading. A crash empties `staging/`. `UploadOperation::HandleDisconnect` skips an idle holder, which is asked for its size only every 3 s, and `wait-clean` ignores uploads.

**Open.** No fix has been tried yet. A size query after each disconnect would shorten the window to the time of the copy.

**Test.** `tests/cluster/test_streamed_put_during_crashes.py` is expected to fail.
