# Cursors missed a restore of the site

**Found by** independent model testers of the clients and connectors, and of buckets. The limit of 128 terms was in the journal.

| Symptom | Cause |
|---|---|
| In a group that `declare-lost` had emptied, `ls` showed all 50 lost keys, and `changes` printed no `loss` | The voter had no term end that covered the cursor's last request, and took "unknown" for "no fork". The same held after 128 terms with writes. |
| After a restore to before a `declare-lost`, `changes` never ended, and index servers stayed behind | Every consumer ignored a lower lineage |
| After a restore from backups of different ages, new objects of some groups never expired | Lifecycle cursors sent no `source`, and started again only for another lineage |

**Fix.** Rule F7 (`client/feed/continuity.h`) replaces the checks that the three consumers had each.

- A voter reports a fork unless it can prove the cursor's request. `spec/feed/restore_model.cc` now drops term ends, and both former answers are mutants with a stale row.
- A lower lineage is a loss once the map proves that the cursor's is abandoned, or a monitor denies that epoch. A pair with a lower lineage alone was rejected: the voters from before a `declare-lost` may still run, and would move an index back to their rows.
- A lifecycle checkpoint is now the group's last request instead of its applied position, so the stored format is unchanged, and a voter can prove it. Each turn checks the newest. A new field was rejected, since a gateway of 0.3.0 would take the record for malformed, and restart all ages.
  After a failed check no checkpoint stays above the group's position. Writes between a restore and the first turn still have only the wall clocks as their proof of age.

**Cost.** No further request. A cursor that is over 128 terms with writes behind gets a `loss` that may be false, and an index server then copies that group. A lifecycle cursor scans its group again if a lagging voter answers,
or if its newest checkpoint is a no-op (one of 0.3.0, or of a group without a request) and the term changes.

`FeedHistoryTest.VoterThatHasLostItsTermEndsReportsNoFork` required the wrong answer. Its successor requires no fork with the term ends, and a fork without.

**Tests.** `FeedHistoryTest`, `ContinuityTest`, `RangeGroupTest`, `tests/promises/test_cursor_continuity.py`, `tests/s3/test_expiry_after_restore.py`.
