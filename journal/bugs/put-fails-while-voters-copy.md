# A put failed while the new voters of its group copied its blob

**Found by** independent model testers of [the fix for uploads during a drain](drain-ends-idle-upload.md). A streamed put ended just after all voters of its group had moved, so the new voters had to copy the complete blob (P27, P44).

| Symptom | Cause | Fix |
|---|---|---|
| Code 5 at the timeout, although the copy advanced | The client did not see the copy | After 0.4 s the write sends size queries to the voters that it has not staged the blob on. A higher size restarts its timeout. |
| Code 4 after a restart of the former voter that was being read | The other former voters had deleted the blob after 10 s, and the restarted one did so at once | The write also queries the holders that have left the group, which postpones their release. So does a start with an unused blob. |
| Code 4 in 1 of 57 runs on a busy machine | A voter gives up a source whose chunk takes 2 s, and the other sources were gone. The client then abandoned the write 4 s after the primary's first refusal, even if the copy had resumed. | The sources stay, and progress cancels that refusal |
| Code 4 on links of 3 Mbit/s | Every chunk takes over 2 s | If only sources remain from which bytes were arriving, the voter asks them again with a timeout of 30 s |

The third cause was found by reading. Slowing the links for 8 s during the copy gives that error on the earlier code; the one failed run itself could not be replayed.

**Cost.** A write of a blob that waits sends up to 6 small requests every 0.4 s. A former member that starts with an unused blob keeps its copy for 10 s.

**Limit.** A group with other writes detects duplicates for at most about 2 minutes (rule D), so a longer copy still ends with code 5, as docs/client.md describes for any write that is too old.

**Tests.** In `tests/cluster`: `test_put_timeout_during_copy.py`, `test_put_after_drain_beside_restart.py`, `test_put_after_drain_on_slow_links.py`, and `test_put_ending_after_drain.py`, which has its finder's 64 MiB and 60 s again.

## Finds of an independent model tester of this fix

- A request with the timeout of 30 s outlived a quick restart of its source, which stalled the copy. A new incarnation of the source now ends it.
- **Open.** If two new voters restart late in the copy, they start again from 0, which the client does not count as progress. No fix has been tried; it could reset a voter's highest size with its incarnation.

Both are in `tests/cluster/test_put_after_drain_with_restarted_copy.py`. `tests/cluster/test_put_with_long_copy.py` shows the limit of 2 minutes, and is expected to fail.
Its case with 64 MiB at 3 Mbit/s and other writes gives code 4 after about a minute instead, in 2 of 2 runs. So the long timeout does not cover every slow link; that cause has not been traced.

All three ended when [the upload took over the copy](put-waits-for-failed-holder.md).
