# Splits under faults on real processes

Splits had passed the simulators, which run neither the disk store's fork nor its separation. Someone who had not written them tested both on real processes.

## A separation that faults can meet

With a test's few thousand records, a separation ends in one step. Worse, a fork divides the changes since the last checkpoint in memory, and a stop writes no checkpoint,
so the first version of these tests separated nothing. `KASKADE_SEPARATION_RECORDS` now limits a step to 1 to 20 records, and `age-store` forces a checkpoint before the split.

A limit of 0 is useless for fault tests. A child's count of missing payloads includes those of its sources, so all children of a copy with one missing payload stay degraded until the separation has ended.
16 of 16 runs never became clean with 0, and 16 of 16 did with the default. In production this delays only the state "clean": the payloads were repaired.

## What ran

The machine had 32 cores and a load average of 100 to 450, so a cluster and its load got about one core.

| Test | Runs | Result |
|---|---|---|
| `tests/split_campaign.py`: 1 to 3 forced splits in each of 8 episodes of the listing campaign, with loss of the monitors after a split, lost indexes and sorts | 72 rounds of 63 seeds | 57 passed, with 3,999 splits and 2.1 million checked requests. 15 timed out (below) |
| The automatic policy, while 2 nodes join and racks fail in turn | 8 seeds | Passed |
| 104 existing fault tests with `-p plugins.splits`: transfers, packs, sorts, S3 races, uploads with expiry and bucket deletion, quarantine, salvage | 1 each | 94 passed, 2 skipped. 7 assume a fixed group. 1 had the limit 0 |
| `tests/promises/test_splits.py`: collection and sorts of an ancestor's segments, children that move apart, the return of space, full stores, salvage of the last copy, a rollback to before two splits, damaged and log-only copies, transfers, an upgraded store and an old client | 42 cases | Passed |

No run showed a lost write, a wrong answer or a crash. Three of the failed rounds ended before their history was checked; their seeds were checked in a repetition.

## The rounds that timed out

Ten seeds failed. Four (102, 104, 501, 504) failed at a load average of 300, and passed at 190. In the three first runs that were inspected, the median latency was about 1 s or more, or etcd did not answer.

The other six (105, 301, 303, 305, 604, 1102) all use S3 and one index server. After an outage, the open-loop load has a backlog of hundreds of listings. While the index server is behind, they go to the nodes. The gateway refuses them
("too many listings", "requests for available groups need its memory"), the load repeats them, and some reach its timeout of 60 s. In the repeated runs, 87 to 100% of the failed requests were listings.

| These seeds | Failed |
|---|---|
| With splits, beside up to nine other campaigns | 13 of 13 |
| The same faults without splits, with 3 to 80 groups | 1 of 12, in the same way; another had listings of 33 s |
| With splits, beside two other campaigns | 0 of 3, with listings of up to 12, 46 and 55 s |
| Four splits of all groups and one outage of 4 s: p99 of listings | 7.7 s; 6.0 s with the 3 groups unsplit, and 7.0 s with 48 groups from the start |

That table suggests that splits cause the overload, but its rows ran under different loads. Only two controls ran side by side with a split run; they passed, and it failed with 4 and 55 listings.
Seed 4, which had failed in `test_split_campaign_round_passes`, then ran six times at once:

| Groups | Failed listings | Other failed requests |
|---|---|---|
| 2, split into 13 | 16, 61, 849 | 0 |
| 2, no split | 1 | 0 |
| 40, no split | 1,231, 1,720 | 0 |

So the overload needs no split, and grows with the number of groups. With about one core for the whole cluster, repeated S3 listings keep it overloaded long after an outage.
[listing-backlog.md](listing-backlog.md) has the causes.

## Simulator campaigns

Every seed from 1,000,000,000 on splits groups. No campaign of 500,000 has passed whole yet. None showed a lost write or a stale read.

| First seed | Seeds | Commit | Failed |
|---|---|---|---|
| 1001000000 | 500,000 | 59ed5317 | 8 |
| 1002000000 | 60,000 | f5693745 | 0 |
| 1002060000 | 80,000 | 829c0420 | 1 |
| 1002140000 | 80,000 | 129e44ff | 0 |
| 1002220000 | 50,000 | ad2f6562 | 2 |
| 1002270000 | 230,000 | 24fd2586 | 0 |

| Seeds | Symptom | Cause |
|---|---|---|
| 1001144536, 1001250715, 1001375377, and three more | A write or a listing times out, or a target never votes | [A log-only voter refused the only whole copy](bugs/backfill-refuses-noop-position.md). Fixed. |
| 1001040854 | A change stream reports a false loss | [Lost term ends looked complete](bugs/lost-term-ends-look-complete.md). Fixed. |
| 1001218472 | A check of the feed | Fixed together with that seed |
| 1002060067 | An upload times out | [Failed copies postponed its chunks](bugs/failed-copies-postpone-chunks.md). Fixed. |
| 1002239415 | An index server is not current | [It dropped its queued pages](bugs/index-drops-queued-pages.md). Fixed. |
| 1002245452 | A group serves nothing | **Open.** The site was restored, except for a voter with an unfinished catch-up. That voter has the newest log, and records past it. The primary copies those, takes itself for diverged, and starts again. It is the [known issue](../README.md#known-issues) of `test_group_serves_the_log_of_the_intact_voter`. |

A third campaign ran 500,000 seeds from 1003000000 on one program, that of f041e8fd. Three failed. **None is explained or fixed:**

| Seed | Symptom | What is known |
|---|---|---|
| 1003109001 | After a power cut, the replay on the disk store holds a state that the check does not accept | It failed in 3 of 3 repetitions. The disk store lacks nothing: it holds 12 tombstones that the model has dropped. The replay probably misses the purge of a group that was split since. |
| 1003074865 | Two histories of the map are certified | It follows a restore of the whole site, where the [fault model](../docs/testing.md#fault-model) allows a fork. The check does not excuse this one. |
| 1003092313 | The final write is refused for lack of space | Nothing |

## Wrong guesses

- A segment from before a split seemed never to be collected. It was a third live, so garbage collection chose it late, and the test stopped the node before the checkpoint.
- A salvage after a split seemed to lose blobs. The test had sorted the segments, after which only the index has the records of blobs.
- A full node that loses power stays degraded until objects are deleted. The test had expected a clean cluster before that.

Not tried: real disks and their power losses, groups of more than about 100,000 records, a restore of etcd within the campaign, and versioned buckets beside faults.
