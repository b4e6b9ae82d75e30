# A gate of 15 minutes

## Problem

`.ci/run` took 31 minutes on 32 cores, ran its stages one after another, and skipped 202 cases. Of 9 runs of the cluster tests, 7 passed. A hung
test could take 20 minutes, and a failed cluster was deleted except for 12 log lines of each process.

All figures below are from one 32-core machine that other builds and tests shared, at load averages of 20 to 130. Wall times therefore overstate, and
core-seconds are the better measure.

## What each change saved

| Change | Before | After |
|---|---|---|
| Special members of `Message` out of line: compile time of `writer.cc`, `catch_up.cc`, `group.cc`, `follower.cc` | 9.5, 10.6, 12.7, 9.0 s | 4.5, 5.4, 6.1, 4.4 s |
| The same, for files that send little: `client_context.cc`, `failure_arbiter.cc` | 6.5, 9.4 s | 5.1, 8.4 s |
| etcd members start one after another: `cluster start` of 3 nodes, about 620 times in a run | 0.8 to 2.9 s (mean 2.0, 12 starts) | 0.54 to 0.74 s (6 starts) |
| `explain` for 48 groups in parallel: `test_drain_and_remove` | 57 s | 12.8 s |
| One pytest worker for each core, longest case first, no compiler beside them | 22 minutes on 8 workers | 549 s on 16, 330 s on 32 |
| clang-tidy results cached by content: a file with unchanged inputs | 14 core-seconds (7,649 for 548 files) | A lint of 2 such files takes 1.9 s in all, instead of about 50 s |
| The last release cached outside the clone | A build in each run, and 5 more packages | Once for each machine |
| Lint and Spin beside the builds, with 8 verifiers instead of 4 | The sum: 168 + 560 + 83 s | The longest: 560 s, with no cached lint result |
| Sanitizers, fuzzers and installation in `scripts/test all` | Four more builds in each run | None |
| Two tiers, with a test that each case has one | 202 cases that no run included | None |
| Sources in directories by mechanism (one commit of 879 files). It saved no build time, only conflicts, which we did not count. | 167 source files in the largest directory, 102 in the gateway's | 53 in the largest |
| [No live operation beside 0244dab](dropping-an-old-release.md) | 99 checks of a peer's release, and 12 known issues | One check; 2,400 fewer lines |
| Seeded placements, chosen primaries and injection points | 2 of 9 runs failed, with random placements | The [causes](#causes-of-intermittent-failures) below. No time was saved. |
| A failed test keeps its files and its command | 12 log lines of each process | The whole logs, from which the traces of two [later bugs](#later-causes) were read |
| Known issues on their own page | A README of 3,226 words | Under 1,000 |

The cluster cases wait far more than they compute: 887 cases took 7,152 s and 2,743 core-seconds, or 0.38 cores each. Only 10 functions averaged over
1.3 cores, and these now reserve theirs. Only three gate cases exceed 60 s. They start first and end long before the rest, so they stay in the gate.

**`Message`.** The variant of 72 types expanded its move constructor and destructor in every file that passed one by value. `Message` now derives from it, and
defines those in `message.cc`. An inline constructor with `std::in_place_index` would still instantiate the base's destructor, so the conversion passes the
type's index and a pointer to one function. That costs one indexed jump for each message sent; its effect on throughput was not measured.

**etcd.** My first guess was that one choice of primary slowed the start, since the times alternated with it. The logs showed etcd instead: each new member binds its
peer port, and then queries its peers before it answers them, so members that start together wait for each other's timeouts.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Which files clang-tidy checks | Those whose hash of tool, configuration, command and included files has not passed. `clang-scan-deps` lists the files. | The files affected since a base commit: a fresh clone does not know which commit passed, so one unchecked commit would leave a gap. |
| Scheduling | xdist's `loadgroup`, a sorted collection, and byte-range locks for cores. Cases that share a cluster stay together. | A process for each case under CTest, which has costs and processor counts: each would import and collect again, and none could share a cluster. |
| Tier of a new test | The gate, unless it is marked | A list of gate tests, which would silently omit new ones |
| How a seed reaches the monitors | An environment variable, for the placement only | A key in `[injection]`, which deployments that tests build with `init` lack, and the last release does not know. The monitor's own seed, which also draws values that must differ between processes. |
| Sharing objects between the release and simulation builds | Build them in that order. ccache then finds each file whose preprocessed text is equal. | A second set of CMake targets for the 87 instrumented files, which would gain only the preprocessing. |
| The time limit | Twice the target, scaled by the cores | 15 minutes exactly, which would fail a correct change on a busy machine |

A change to a header in `base/`, `map/` or `wire/` still invalidates most lint results, so lint is then the longest stage.

## Causes of intermittent failures

| Symptom | Cause | Change |
|---|---|---|
| `test_replace_a_node_and_add_it_again` failed in 0.5% of runs | A known bug of some placements | Placements are seeded. Rebalancing also added the epoch to its seed, and the first epoch is random, so a test's seed now replaces that sum. |
| `test_batch_deletes_the_keys_of_available_groups` found 37 or 40 unavailable keys, not over 40 | The two killed voters shared only one group of 24, which holds 42 of 1,000 keys on average. A fixed seed made this frequent, and changing the seed would only have hidden it. | The setup kills the pair of that group's voters that shares the most keys. |
| A put that the test had paused returned 0, in 1 of 24 runs under load | SIGSTOP goes to one thread, and the others run until that one is scheduled. The journals showed that the restarted followers had received the put. I first suspected the followers' own pause, and a recent client change. | `pause_process` signals every thread. 21 test files use it. 60 of 60 runs then passed, with 8 copies on 4 cores. |
| A paused follower stayed full of replaced blobs | [A product bug](bugs/late-blobs-fill-paused-voter.md): a dropped request was repeated only after 37.5 s | Fixed. Running 12 copies of the test on 4 cores with `taskset` reproduced it; 24 runs on the whole machine had not. |
| Two S3 tests killed a gateway 0.5 s into a sync of 1 s | Under load the kill could precede the write or follow its commit, and the test then checked nothing. | The fault `block-disk` holds the syncs, and the test waits for the append. |

Most of the other sleeps wait for one of the product's timers, or space random faults. A few still give a client time to reach some state that no output shows.

Of two failures that were each seen once, the second is not explained:

- `test_overtaken_uploads_keep_their_memory_on_slow_links[0]`, a long case, hit its client's timeout of 120 s. In 4 runs each it took 57 to 121 s, and 50 to 85 s with 34df209,
  although its 3 MiB need 25 s on one such link. The timeout is unchanged. The cause was [found later](bugs/repeated-chunks-on-slow-links.md).
- In `test_declare_lost_omits_a_refused_put_of_a_released_member`, a follower that was killed a second after its first boot returned without the proof of its disk. I suspect the
  monitors' boot history, which witnesses have since replaced. It did not recur in 84 runs before that change.

### Later causes

With 1,219 cases, about every second gate failed again. Guesses had removed none of these causes. Repeating one case until it failed, with a trace or an injected delay, found four bugs in the product.

| Case | Reproduction | Cause | Afterwards |
|---|---|---|---|
| The setup of `test_one_failure_beside_a_smaller_disk[False-follower]` | 6 of 78 runs | [A new term exempted a full voter](bugs/new-term-overruns-full-voter.md), and unpaced puts overran it | 0 of 64 |
| The setup of `test_reads_continue_after_a_pause_of_the_hung_primary` | Not reproduced | It had the same puts, and waited for a hand-back | 0 of 12 |
| `test_transfer_goes_on_while_its_bytes_move[put]` | 6 of 140 runs, 20 at a time on 4 cores | [Two timeouts of the client](bugs/put-times-out-behind-deep-queue.md) | 0 of 240 |
| `test_slow_downloads_outlive_the_reuse_of_space[1-False-False]` | 0 of 12 runs, but 5 of 6 with a stalled remover | [The store dropped blobs that were being read](bugs/slow-removal-ends-downloads.md) | 0 of 6 with that stall |
| `test_second_site.py` saw no rescan | After one `changes` had shown a rescan, 1 of 48 further ones did not | Any member serves pages, and each learns of a purge at its own time. One more append had only made that rarer. | The mirror gets the output that showed it |
| `test_puts_to_a_held_group_do_not_block_other_puts[False]`, seed 241958 | 1 of 12 runs | The absent node, which follows from the bucket's random ID, was a voter of all 9 copies of the bucket's record. The power cut then held them all, as documented. | The setup chooses another node; 0 of 36 |

One cause is still a guess. In `test_full_voter.py` a node once never reported its filled ext4 as full, presumably since blocks became free again. The setup now keeps filling, and passed 48 of 48 runs.

`ForkTest.SalvageRepeatsAForkWhoseBatchIsLost` failed a gate, and then about 7% of 2,400 repetitions. The store saves the number of root groups in the background, and the test closed it within milliseconds. Without that number a salvage cannot repeat a lost fork, and
kept both the parent and a child. The setup now waits for the save. A node would need a split, a crash and a damaged journal before that first save succeeds; that gap is not closed.

`test_damaged_index_of_a_running_node_during_a_disk_replacement[truncation]` failed a gate for a reason. It truncated a run that a checkpoint had just written. The checkpoint reads itself back from that run, and took the damage for an
I/O error, so the node exited instead of executing itself again. It now reports it like every other reader of the index; a unit test reproduces the exit.

`test_restart_of_the_monitors_beside_slow_witnesses[2500]` also failed a gate for a reason, which is not fixed. Its logs show both standbys taking the lead 1.5 s after their start, so three proposers competed for witnesses whose
syncs took 2.5 s. Epochs came 20 and 10 s apart, and each command failed. That case is now a known issue with the same limit of 30 s. It no longer fails the gate when it misses that limit; its check of the history and the case with 0.9 s still do.

Twice a planted bug's pinned scenario stopped catching it after an unrelated change, and the search through 100,000 further seeds cost that gate 5 minutes before it failed. Both now have unit tests, which no schedule can unpin.

### A review of changed tests

These changes had made a failing test pass. Someone who had not written them compared each with its earlier version.

| Change | Verdict |
|---|---|
| The HTTPS memory test got `--cache-mib=16` | As strict for streaming, but its object now bypassed the cache. **Restored:** it also reads the object through the cache, under the same limit. With a cache of 400 MiB that check fails. |
| The coverage name of an index server's undo of a split was removed | **Restored** as `test_running_server_undoes_an_abandoned_split`. Without the reset of the rows, both of its cases fail. |
| `test_overtaken_uploads_keep_their_memory_on_slow_links[0]` may time out | **Weaker, and stays so:** it is a [known issue](bugs/repeated-chunks-on-slow-links.md). An error response still fails it. Four runs passed in 85 to 108 s, against a socket timeout of 120 s. |
| `test_full_winner.py` waited for a hand-back | As strict, but that can take over 60 s; replaced. Its cases with missed puts passed in all 16 runs, since a restart had given the voter space. They now assert that it is behind, which is stricter, and passed 12 of 12 runs. |
| `test_second_site.py` sent one more append | As strict, but still a race; replaced |
| `test_upgrade.py` removes a map backup before an old monitor starts | As strict: the refusal by the other monitors is now always reached. An old monitor's refusal of a new backup has no test, and had none. |
| `test_monitoring.py` exempts one metric | As strict: the exemption is an equality, and another case makes that metric's alert fire. |
| `test_restore_after_voter_change.py` raises etcd's term | As strict: it does so after the check for a stale read, and avoids only a state from which etcd itself does not recover. |
| The crash test with forks allows further claims on packed blobs | Weaker than the one without forks, which is unchanged: it finds a lost blob, but not a released one that returns as unused. A start gives such claims to all relatives by design. |
| The model test releases the blobs of a deleted child's records | Acceptable: only those blobs, only with forks, and it still ends with no blob and 0 live bytes. |
| `IndexCompactionNeverFillsDisk` counts only the failed writes beyond the maintenance reserve | The same bound as before, since that space moved into the reserve file. It can miss the one write that crosses it. |
| `test_purge_horizon_after_rebuild.py` starts with larger stores | As strict: the rebuild, which needs the checkpoints, still runs on the small one. |
| The old gateway's put is repeated until its error names the cause | As strict: every attempt must fail, and only the watchdog's error is repeated. |
| `PastMemberTest` destroys the past member at its release | Stricter |
| `QuarantineTest.WaitsWithoutSpace` denies the urgent credit | As strict for the new rule, and its second half now runs on an exhausted store |
| `LargeClusterTest.FailedRelayIsReplaced` requests whole maps | As strict: only those are relayed now, and the assertions are the same |
| Unit tests replace the pinned scenarios of `release_past_members_early` and `client_waits_for_replaced_store` | As strict for the product: each test must pass, and fail with its bug planted. Nothing shows any more that the simulator's own checks would find these two. |

The verdicts without a run rest on reading alone.

## Whole runs

| Run | Wall time | Core-seconds |
|---|---|---|
| The gate in a fresh clone, with no cached lint result, at a load average of 130 | 1,070 s | Lint 7,649, simulation 2,413, builds 1,470, cluster tests 2,313, Spin 351, unit tests 134 |
| The same with 269 of 570 lint results cached, 1,037 cluster cases, at a load average of 55 | 898 s | Lint 5,597, simulation 2,665, builds 542, cluster tests 2,323, Spin 462, unit tests 136 |
| The 149 long cases | 692 s | 1,713 |

The first run's 14,300 core-seconds would be 7.5 minutes of 32 idle cores, to which the cluster cases add about 3 minutes of waiting. With warm caches on a nearly idle machine the gate took 410 s.

That run failed one new case, in which `rm` timed out on file systems that another program had filled. It failed in 4 of 40 repetitions, and in none of 40 on 34df209, which looked
like a regression. But every failure had at least two nodes without their reserve file: the case filled the disks before a new store had allocated it, or took the space once it was released. A delete then
fits only while the journal's last page has room. 34df209 had used up to 3,882 of those 4,096 bytes, and wide epochs probably make the same entries longer. The case now waits for the reserve,
and has two variants: deletes must work on the full disks if the reserve is left alone, and once space is freed otherwise.

`scripts/test all` has run once, in 3,424 s with 20 jobs beside other work, on a commit in the middle of the change to witnesses. The sanitizers and fuzzers passed. It found 10 cluster cases that
were not yet adapted, two errors of the simulator's checks, a stall of the map after a restore of the site, and the slow long case above.

With the feed, the index servers and credits, the gate has 1,160 cluster cases and 664 files for clang-tidy. At a load average of 110 it took 827 s, of which lint was 394 s and 7,298 core-seconds.
A second `scripts/test all` shared the cores with eight builds, and was stopped after 38 minutes in its cluster stage, by then 40 minutes out of date. It found eight lint errors and three failures of the simulation stage, all fixed; its long cases,
sanitizers and fuzzers did not run. What broke between changes that each passed their own tests:

- Nine salvage cases hung, since their `move_primary` relied on graceful restarts doubling the other nodes' probation. They now choose the preferred primary.
- `release_past_members_unread` was no longer caught, since a second check supplied the payload later. The test now destroys the past member at its release.
- Two tests of full disks had lost their marks after one pass, and failed in 1 of 8 and 4 of 8 repetitions. Repeat a test before removing its mark.
- Two cases were still intermittent above a load average of 100; see the [later causes](#later-causes).

The long cases then ran on commit 8fb3eca beside a build, without the installation, with a timeout of 400 s in place of 1,200, and were stopped at about 95%. 228 passed or failed as expected. Two reached that timeout
(`test_former_primary_frees_the_blob_of_a_discarded_put[29000000]`, `test_writes_that_arrive_around_the_expiry_of_their_blobs`), and one failed in the setup above. In `test_slow_downloads_outlive_the_reuse_of_space[1-False-False]`
four downloads ended with "the old version is gone". That was [a bug in the store](bugs/slow-removal-ends-downloads.md).

On the last code of release 0.3.0 the gate took 579 to 667 s with warm caches, at load averages of 100 to 150. Three runs in a row failed one case each, for the three [causes above](#later-causes), the next three passed, and the two after those failed.
So that release's gate never passed five times in a row. The [next section](#repeating-the-stages-in-bulk) has the causes of the last two.

`scripts/test all` on 78eaaac2 passed the gate's stages, 335 long cases, 120,000 new seeds, ASan and the fuzzers in 3,442 s, and so far has never passed whole. TSan reported one race between two of RocksDB's own accesses, in `index_process_test`.
An experiment has since [shown it to be false](bugs/thread-sanitizer-report-in-rocksdb.md).

## Repeating the stages in bulk

After release 0.3.0 we ran the cluster stage with new seeds on 14 workers that shared 6 cores with builds, at load averages of 100 to 340. One pass took 18 to 24 minutes, and the first 4,700 core-seconds.
The aim was 20 runs of each case. We reached 4 passes of the cluster stage, on four commits; 4 to 9 more runs of most new cases; and 14 of the unit tests, of which 4 included the new ones.

Three of the four passes showed intermittent failures that no earlier run had, so more remain. Most causes were in the product, and had one form: a command decided from one sample, or within a fixed time, what a routine failover or a slow etcd can change.

| Case | Cause | Change |
|---|---|---|
| `test_trust_disks_succeeds_while_the_monitors_commit[100]` | [A fence of 3 s](bugs/fence-ends-before-release.md) | Product |
| `test_release_with_intact_disks_loses_nothing[1-2]`, `test_a_group_that_a_rollback_endangers_needs_a_second_confirmation` | [`trust-disks` decided from one `status`](bugs/trust-disks-fails-during-failover.md) | Product |
| `test_clean_cluster_is_not_reported_unavailable` | [An isolated monitor beside a slow leader](bugs/isolated-monitor-outruns-slow-leader.md) | Product |
| `test_declare_lost_fails_if_a_named_node_answers[slow_network]` | [Changes of the lead dropped queries](bugs/queries-restart-with-each-leader.md) | Product |
| `test_stop_of_joining_nodes`, `test_nodes_are_destroyed` | [A routine new term](bugs/commands-fail-beside-new-terms.md) | Product |
| `test_report_describes_a_failure_and_a_rejoin` | [A clean sample before the down mark](bugs/bench-clean-before-detection.md) | Product |
| `DamageTest.FinishedScrubCoversTheRecordsOfItsStartAcrossARestart` | [A stop dropped a queued write](bugs/stop-drops-finished-scrub.md) | Product |
| `test_restart_starts_etcd_members_whose_data_was_deleted` | [etcd's leader outlasts its quorum](bugs/wiped-etcd-member-meets-old-leader.md) | Test bed |
| `test_retry_of_a_write_with_one_copy_is_not_acknowledged` | It chose the primary before its first puts, during which a ballot could replace it. And its kill must come within 200 ms of the writes, or a stall mark proves them uncommitted, and their retries rightly succeed. | It chooses the primary afterwards, and polls every 5 ms instead of 50. The 200 ms remain a race: 1 of 96 runs lost it before, and 0 of 48 after. |
| `test_the_marks_settle_and_one_site_serves[nodes_and_monitors]` | It took 4 s without a mark for the settled state, but the first verdict needed 6 s | It first requires a down mark, which is stricter |
| `test_crashes_during_index_merges` | Each of its six crashes needs a merge of over 4 MiB. It once missed so many that the store was full first. | It deletes a third of its keys whenever puts are refused, and so passes even if it starts on full stores. Slower syncs, which should lengthen a merge, did not shorten the waits. |
| `test_s3_object_with_an_unproven_version_is_unreadable_until_it_is_restored[False]`, 1 of 5 runs | A ballot during its last put let the commit share that put's batch, so the version was proven | Its cluster has `takeover = false`, as has that of the native case |
| `test_upload_that_is_open_again_keeps_the_parts_of_its_object[expiry]`, 1 of 9 runs | `restore --all` exits with 2: `The multipart upload does not exist`. The test's rule, with a day of 1 s, aborted the restore's own upload. A network delay of 60 ms reproduced it. | It deletes the rule before the restore |
| `test_node_exports_latencies`, once | Probably node 0 led no group after its restart. That is not confirmed. | All nodes export metrics, and one must have observations of each kind |
| `test_the_older_copies_wait_for_the_holder[replaced-one_restart]`, once | [`declare-lost` trusted a new leader's first report](bugs/declare-lost-beside-new-leader.md) | Product |

The first three failures of the table had left no logs. Their causes come from reading, and from new tests that give the same error without the fix, or for the fence from a unit test.

A wrong guess: in the retry test I first blamed the client, which sends only four writes to a stalled group, and gave each write its own client. That raised the failures from 1 to 4 of 64, since new clients cause more ballots.
The primary's journal then showed that it had quarantined and rewritten the setup's own puts.

## Earlier findings

### What repeating the tests found

`test_corrupted_payloads_are_never_returned_and_are_repaired` timed out in 4 of 5 runs. The cause was in the store. Damage starts a
scrub pass, which reads the index. A follower learns of a group's last commit only seconds later, so that entry was still in the
log tail, the pass missed it, and no read reached it because the primary serves the payloads. It stayed damaged for 10 minutes.

- Repeating the pass after a fixed 3 s: 2 of 6 runs still failed, since the commit notice itself is delayed by at least 3 s.
- Repeating it when the tails of that moment are applied: 8 of 8 runs passed. Chosen.

Real clusters under TSan (benchmarks with faults, power loss, S3 with TLS) and under ASan (a fault campaign, S3 with TLS) gave no
report.

### Building the last release

Committing the program of the last release would add megabytes to every clone, and tie the tests to one architecture. So the build stage extracts the
commit from the history and builds it. A source tree without the history skips those tests, except in CI.

### clang-tidy on small machines

On 2 cores clang-tidy alone takes about an hour without cached results, so it is skipped with fewer than 8 jobs, except in CI. Checking each module as one translation
unit would save the repeated parsing of headers; it was not tried, because files of one module reuse names in anonymous namespaces.

### A fresh system

In a new minimal Debian 12 root, `scripts/test` as the only command passed on 2 cores in 44 minutes (release 0.1.0). `scripts/demo` passed the same way on
16 cores with disk format 2.
