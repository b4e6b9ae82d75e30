# An independent check of log-only voters, sorted segments and credits

[Log-only voters](log-only-voter.md) had run only in the model, the simulator and one measurement. This check read their code and that of the verification before a release, and
ran faults against them on real processes, on a machine with a load average above 100. It found no lost write, no wrong answer and no deleted last copy.

## Keeping a copy log-only

`throttle` limits payloads, not pages of records, so it does not prolong a backfill. A network delay does: at 60 ms, 5,000 records take about 5 s. Each test waits until `explain` shows a
log-only voter. Most of its load goes to the keys that the backfill copies last: gets, swaps, creates of existing keys, and deletes with and without a condition. Two thirds of the runs keep tombstones for one entry only.
Only a run's first fault is sure to meet a log-only copy, since a restart ends the delay for a moment.

## What was tried

| Scenario | Test | Runs | Result |
|---|---|---|---|
| A whole voter dies during the backfill | `test_log_only_voters.py` | 6 | Writes go on, and every key is readable |
| Crashes, power cuts, pauses and partitions of up to all three voters, after the loss of no disk or of each one in turn | The same | 24 | No violation |
| Damaged journal segments on the stand-in or a whole voter | The same | 12 | No violation |
| A full disk on either; a drain of any voter | The same | 12 and 6 | No violation |
| The stand-in loses power, completes, and becomes the only source of a returning voter | The same | 3 | No violation |
| `ok-to-stop` and `safe-to-destroy` of each node with old records | The same | 1 | Refused |
| `trust-disks` and `declare-lost` while the last writes are only on the stand-in, also with its disk full | `test_log_only_operator.py` | 4 | No write lost |
| Both whole voters are destroyed, and the evicted one returns before or after `declare-lost` | The same | 2 | The command waits for the backfill. Each put is then listed or quarantined. |
| Indexed and direct listings and `changes`, two rounds through S3, whose puts are batches | `stand_in_campaign.py` | 7 rounds of 5 episodes | 6 without a violation; the seventh hung (below) |
| Power cuts during sorts; damaged payloads, segments or index files; disks that fill and empty beside crashes | `test_sorted_segments.py` | 4, 8 and 2 | No violation |

The first version of the journal's test named a directory that does not exist, and so damaged nothing. It now asserts that it has files, and the table counts only that version.

To see whether the tests can fail, two planted bugs were compiled in. The test of the next failure caught `log_only_claims_absence` in 1 of 2 runs; the bug needs a short retention of tombstones.
The random faults missed `forget_log_only_state` in 2 of 2, probably because the evicted voter returns and replaces the stand-in before the final read. The test of the only source was added for that, and fails with it.

## Findings

- **A stand-in whose disk fills is not replaced**, although another node has space. The monitors clear its flag, but it remains a live voter, so they see no vacancy. It stops no put, but falls behind, and the group
  has two useful voters until its target returns or is marked out. A fix needs both a vacancy in `UpdateStandIns` and a rank in `ChooseVoters` that lets a stand-in replace a live voter. It is a known issue.
- **A feed scan that outlasts the retention never ends.** In the campaign's seventh round, with a retention of 20 entries, `changes --timeout-s=2` ran for over 80 s and printed a `rescan` about once a second, and the index server
  reset its group 93 times. The cursor resets when the purge horizon passes its start, although no tombstone may have been dropped, and each page counts as progress. With the default retention this needs a full disk, whose groups
  purge at once (inferred, not run). [change-feed.md](change-feed.md) names the remedy: record the highest tombstone that was really dropped. It is a known issue, and this campaign now keeps the default retention.
- **The cost of rule K is a put outage where a full node cannot be replaced.** With 3 nodes and `fill-disk` on one, 745 puts of 100 bytes succeeded, and all later ones failed with code 6 after 4 to 5 s each.
  With 6 nodes in 3 racks, puts went on. That is the design ([space-credits.md](space-credits.md)); before it, the two other voters went on.

## Not tried

Side records of multipart uploads beside a backfill, other than through the simulator; a rollback of a log-only copy; a mixed cluster; a row whose only voters are a destroyed one and a log-only one; a sort that starts by its timer.
