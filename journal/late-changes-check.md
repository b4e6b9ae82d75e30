# A check of the last changes to purges, discards and the feed

Several rules changed shortly before the release. This check, whose author wrote none of them, read their code and then aimed real processes at each. It found one wrong answer and no lost write.

| Change | Method | Result |
|---|---|---|
| [Rule F6](change-feed.md#rule-f6-in-a-model) | Purges in its model, and a restored site with an index server | [A deleted key was listed for good](bugs/purged-delete-under-abandoned-no-ops.md). Fixed. |
| [Omitted tombstones](space-credits.md#omitted-tombstones) | `tests/promises/test_omitted_tombstones.py` | Correct in 75 runs of its final cases |
| A scan defers purges | `tests/cluster/test_scan_on_full_disks.py` | Tombstones can fill a small disk; see below |
| [A discard deletes a complete blob](bugs/stalled-catch-up-keeps-unused-blobs.md) | 1,375 puts of 0.2 to 2.5 MB with a timeout of 1 s, while two of three nodes were paused, killed, isolated or had hung disks. Half of the runs had splits, and half the client of 0.2.0. | Each pair of nodes returned all 1,073 acknowledged objects, and none of the 291 that were not applied. The other 11 had an unknown outcome. |
| The monitor refuses a stale plan of `declare-lost` | The leader, or all monitors, were killed at the prompt, with and without a return of a named node | 4 runs. It refused exactly the two stale plans, and a second command then succeeded. |
| Uploads skip a slow voter | One of the two holders was killed, paused or wiped after 10 of 16 MiB of a put from a pipe | All 12 puts succeeded within 4.4 s, and were intact |

The retention of a released blob for the quarantine, the rebuild after a salvage, the blob remover's limit, the record credit across terms and the conversion of uploads on full disks were only read. That showed no defect.

## Omitted tombstones

A node of 10 MB returns to 4,500 tombstones of 2,000-byte keys, as a voter or a learner, also amid power cuts, pauses of the primary and a split. It then becomes the primary of a stale index server, a stale change cursor
and a past member of either release, or dates a put after the clocks have stepped back.

To see whether the cases can fail, they also ran on a build that omits tombstones without raising its horizon and time floor. It failed all 15.
Earlier such runs corrected two wrong guesses:

- **A rolled-back disk is no stale store.** With one in place of the past member, the defective build passed.
- **A past member's stale keys stay hidden until it is the primary.** Until then a voter that still has the tombstones wins each read.

The conditions of batches were not run against such a member. `IsUnchangedSince` reads the same horizon as after a purge, so it can only refuse more.

## Deferred purges on small disks

Three slow scans ran beside puts and deletes of 1,000-byte keys on nodes of 24 MB, once for each row.

| | Without scans | With scans |
|---|---|---|
| Puts in about 40 s | 87,300 | 15,081, and then a refusal for lack of space |
| Failed deletes | 0 | 0 |
| Time until 2,000 puts succeed afterwards | 0.4 s | 5.1 s, the deferral's timeout |
| First put after deleting 60% of a full cluster | 0.12 s | 0.13 s |

So a scan delays no payload's space, but one slow consumer can make a nearly full group refuse puts for up to 10 minutes. Ending the deferral on a full disk would bring back the scans that never end, so the manual states it instead.
A consumer must take each page of 1,000 changes within 5 s; at 10 s the deferral lapsed, which a first version of the test missed.
