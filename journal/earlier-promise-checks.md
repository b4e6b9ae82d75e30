# The promise checks up to release 0.2.0

The benchmark, its history checker and the simulator were written together with the product, so they can share its mistakes.
`tests/promises` is a second recorder and checker, written from the documents alone. It drives `libkaskade.so`, the command and
boto3 against real processes. All figures here come from a loaded 32-core machine.

## Method

Nine threads share three clients with timeouts of 60 s, 700 ms and 150 ms. The short ones produce "not applied" and "outcome
unknown". Twelve hot keys get every kind of request, with objects from 0 B to 3 MB. Three keys change only by compare-and-swap.
All other keys are written once, because on a hot key the next write would hide a lost one. A listing counts as a read of every key
in its range. Each run ends by listing and reading every key.

The checker searches for a linearization of each key without using versions, and checks the versions separately. It rejects 12
doctored records, one or more for each promise, and agrees with plain enumeration on 10,000 random small histories.

| Promise | How it was checked |
|---|---|
| Acknowledged means durable on 2 replicas | Power loss of everything with 15 ms syncs, and one disk wiped before the restart |
| Linearizable; a value that was read never vanishes | Every record: node, rack and monitor faults, overlapping signals, random faults on 3 to 6 nodes, a drain of all old nodes under faults |
| No answer with fewer than 2 live replicas | Two of three nodes killed, paused or without power: no request within that interval is answered |
| A retry is applied once | Linearizability, and one version for each value |
| "Not applied" is true | No refused put is ever read, and no refused delete is needed to explain a record |
| Conditional writes | Part of the model: if-absent, if-version, and S3's `If-Match` and `If-None-Match` |
| A listing omits nothing | Paged listings during every fault |
| Damaged bytes are never served | `corrupt` with another copy gone; flipped, zeroed, truncated and deleted files; all 3 copies damaged |
| An old or empty disk neither votes nor answers | Wipe or rollback of one of two holders, with the other down, up, or returning too; an outage past eviction and the tombstone purge |
| Full disks | Code 6, reads go on, and writes resume |
| An open client needs no monitor | All monitors killed; also a client that was idle while all data moved |
| Streams | A killed `put` changes nothing; 32 MiB up and down through failures |
| S3 read-after-write | The same records through boto3, multipart included, with the gateway killed |
| Serving within 1 s | One run, not a test: 12 nodes, 8 ms syncs, 1 ms delay, 5 kinds of failure and return. The longest of 27,586 waits was 258 ms. |
| Names, report fields, clear errors | By following the README and the client, S3 and test bed pages, with several dozen wrong inputs |

Not checked here: a retry after its result has left the duplicate table, wrong clocks, `declare-lost` and `rebuild-map`.

## Findings

**1. Stale reads after a short rollback, with the other holder up. Fixed.** One of some 300 runs read "no such key" 370 ms after
the put's acknowledgement, with all three nodes up. Only that one key was affected, which pointed at the read path and not at
peering. A scenario with slow syncs and reads that wait for the restart then failed 19 of 30 runs, and 0 of 30 after the fix.

A pair read assumes that one of any two voters still has each committed entry. A rollback that the monitors miss breaks that
for the pair of the rolled-back replica and one that had been down. Peering already allowed for this; reads did not.

- In the same term, a restarted replica answered after its first append, before it had reached the primary's commit index. It now
  answers only when it has.
- In a new term, both replicas had the entry again but had not synced it, and a replica's answer left out unsynced entries. It now
  includes those of older terms.

The two changes were measured only together. The simulator could not find this, since it rolls back only what the monitors detect.

**2. A short rollback with the other holder down loses acknowledged writes. Since narrowed (`rollback.md`).** C is down, A and B acknowledge,
both die, A is rolled back, and A and C return first.

| Writes between the snapshot and the crash | Runs with lost writes |
|---|---|
| 5 puts | 4 of 6 |
| 5 puts, then 100 ms of load | 2 of 6 |
| 5 puts, then 250 ms of load | 0 of 6 |
| 3 s of load while all monitors are down | 6 of 6 |

No live process can tell this from a power loss of A. Only waiting for B closes it, and then 2 live replicas would not serve
after any double failure. The README promised more than this, and now names the limit. The test of this case leaves 1 s.

`wait_for_all_voters` makes that trade (`rollback.md`). Its scenario takes the last row of the table: all monitors are down from
before the snapshot, and it asserts that A keeps its generation and that nothing is answered until B returns. With the setting,
24 of 24 runs passed. Without it, and without the assertion of an outage, 6 of 6 failed with 45 to 64 violations.

**3. `kaskade throttle -1`** set a limit of 2^64 − 1. It is now refused. Every other wrong input got a clear error or was harmless.

**4. One damaged payload can cost a node all its votes. Since fixed (`damaged-tail.md`).** If the payload is in a log's tail, the store
gets a new ID at its next start. With another node down, every shared group is then unavailable until that node returns, although
2 nodes are up. Meanwhile its primaries start and abort a voter change every 5 s, which costs 2 epochs each time. This stopped 4 of
15 runs of the corruption scenario, which now expects that outage when the node's generation has risen, and then ends it.

Two false alarms were mine. The search applied an S3 delete of an absent key at once, as if it were a read; the enumeration test
now includes that request. And a put succeeded on full disks, which may reuse the space that they free; the test now writes until
it gets code 6.

## Review of tests that were narrowed

| Change | Verdict |
|---|---|
| The simulator corrupts a version at most twice | Sound: three damaged copies are a loss of every replica. A real cluster shows that they are never served. |
| A rolled-back store may be retired twice | Accepted. It would hide a needless retirement of such a store only, which costs a refill and no answer. |
| The final puts were all inline | Too wide: nothing showed that a group takes blobs after its faults. They use blobs again wherever the expiry is 1 s or more; 20,000 seeds pass. |
| A final request has 3 attempts | Accepted: only an unknown outcome is retried. With 1 attempt and blobs everywhere 40 of 9,419 seeds fail; the 3 printed were a forgotten result and expired blobs, under the tiny limits. |
| The planted bug `ignore_incarnation` was removed | That left the check without a test. `AppendToAnEarlierIncarnationIsDropped` now fails without it. |
| `bench` restarts a streamed transfer | Sound: `Put` and `Get` do the same, the wait includes the restart, wrong bytes are recorded first, and the report counts it. |
| The corruption scenario waited for a clean cluster before it killed the other node | The diagnosis is right, but the change was too wide. The scrub and the reads could repair the damage while all 3 nodes were up, so no run was sure to read damaged data with a good copy gone. The original order is back. Only a run in which the node becomes a new member (2 of 24) restarts the other, after checking that 1 voter answers nothing. |
| `RebuildsWithASilentNodeOnlyIfForced` waits 3 s more | Sound: a forced rebuild now waits 3 s for booting nodes, and the test keeps both the refusal and the success. No test shows that a forced rebuild is refused within those 3 s. |
| `PlacesNoNewGroupsOverStoresThatHoldTerms` gives a log to 3 nodes, not a term to all 30 | Sound: the field was replaced, the assertions are the same, and the monitor must now refuse on less evidence. |
| `SilentPrimaryCostsOneHedgeDelayAndIsThenAvoided` | As strict: the hedge is due after 11 ms instead of 15, and the test checks no hint before `hint_delay`, one after it, and no repetition. The product did give up a bound: after a period of slow replies a read may wait up to 1 s for its hedge. No test covers that limit. |

## The repetition after the last changes

Stand-in voters, the admission queue and the detector's changes came after the first check. A second reader, who wrote neither the
product nor the scenarios, ran seeds 100 to 102 of every scenario, the long outage included. The test counts include the
checker's own tests.

| Commit | Tests passed | Recorded runs | Operations | Violations |
|---|---|---|---|---|
| `f378c40` | 99 of 99 | 51 | 352,654 | 0 |
| `8aab9bb`, with the two changed scenarios | 102 of 102 | 54 | 358,257 | 0 |

Those runs reach neither of two changes, so each got a check of its own:

- **Stand-ins.** The only outage past eviction has 3 nodes, so no node can stand in. A new scenario on 4 nodes waits for the
  stand-ins, fails a second node, reads every key and then cuts all power. 24 of 24 runs passed at `8aab9bb`, with 129,685 operations.
- **The admission queue.** Nine threads never fill it. One run of `kaskade bench`, and so not of the independent checker, kept 8,000
  requests outstanding on one client through a kill, a power loss and two restarts: 0 violations and 0 failures in 1,477,789 requests.
  The longest wait was 6.5 s. While the queue stays full, its oldest requests get only the small window.

## After the last two client fixes

At 51cf522, with seeds 200 to 202 and the long outage, all 75 tests of that run passed. That commit also passed 100,000 simulator seeds.

## Review of the last two test changes

By a reader who wrote neither. Both had become weaker than they looked.

| Change | Verdict |
|---|---|
| `WriteWhosePayloadIsGoneFailsEarly` expects "not applied" after an interrupted attempt too | Too wide. The fixture answered any abandoning attempt by itself, and nothing required one, so a client that claimed "not applied" without asking the group would have passed. Now no other test may abandon a write, and new ones check the request, both committed outcomes, and "unknown" without a reply. |
| The corruption scenario expects an outage if the node became a new member | That branch is gone, and a new generation now fails the test. The scenario also never checked that damage was read: two of the first three runs with such a check had found none after 45 s, since most flipped payloads had been overwritten and the intact node served the rest. It now damages 10 times as much, makes that node the primary, and requires its warning. |

## The repetition after disk format 2

By a reader who wrote neither the product nor the earlier scenarios, on an 8-core machine. Since release 0.1.0 the index, the path of
large objects, damage handling, rule O, recovery from a lost etcd and the client's admission had all changed.

The existing scenarios passed at `fa3787e` with seeds 500 to 502: 90 tests, 69 records, 492,238 operations. But they proved less
than they seemed to:

- **None was built to reach the index.** A checkpoint needs 100,000 changes, 256 MiB of journal or an eighth of the reserve, and a
  scenario has about 7,000 operations. The damage to `index/*` is skipped when there is no such file.
- **No cluster test converted an index.** The stored cluster of 0.1.0 has no `index/`, since the release writes none on a stop. My
  own first conversion scenario, with 6,000 objects, had none either, and failed 4 of 4 runs waiting for the conversion. Only the
  store's unit tests, with a sample of one table file, reached that code.
- **A store that is given up is invisible to clients**, because the other two nodes refill it. Three existing scenarios and the new
  crash scenarios now require that every node keeps generation 1.

| Promise | New scenario |
|---|---|
| Acknowledged writes and deletes survive a crash during an index merge | Keys of 2 KB on a small capacity. A node is stopped while its manifest shows a partly merged run, and then killed or cut from power; 6 times a run. All keys are read without each node in turn. |
| A node converts its data directory at its first start | Under load from a new client, each node of a 0.1.0 cluster is killed at its first run file, its fourth, and its manifest. All 36 kills of 4 runs left files of format 1 behind. Needs `KASKADE_RELEASED_BINARY`. |
| A damaged index makes a new member, and no wrong answer | Damaged run files or manifest, with the only other holder down |
| Every receiver verifies a chunk | One disk is wiped, and each of 24 blobs is damaged on one of the other two while the node runs: a flipped byte, a flipped checksum, truncation, a misplaced block, another blob's file. Aligned and unaligned reads must succeed, and the refilled node's files must be right. |
| After a power cut a group serves with any 2 voters | One node is destroyed, after an earlier outage had recorded partners. Also 8 nodes, of which a rack and a monitor never return. |
| A graceful stop clears the partner record | One of the 2 voters that ran serves with the stale third |
| A restored etcd reuses no term and loses no write | The snapshot's voters have been drained. With and without a power cut; versions must keep growing. |
| Rows that are applied late are harmless | 6 groups move back and forth among 12 nodes, under faults |
| A request that expires in the client was not applied | 300 callers of one client, 200 ms syncs and a kill. The run must contain such requests; one had 584. |

| Commit | Seeds | File system | Tests passed | Records | Operations | Violations |
|---|---|---|---|---|---|---|
| `7893e81` | 510 and 511 | tmpfs | 93 of 93 | 74 | 764,474 | 0 |
| `ca6b7c5` | 520 to 525 | ext4 | 249 of 249 | 222 | 2,210,136 | 0 |
| `4b10695` | 530 and 531 | tmpfs | 93 of 93 | 74 | 890,512 | 0 |

These are runs of all scenarios, old and new. The 13 new tests that need no released program take 88 s in a row on 2 cores.
To show that they can fail, I broke the product in three ways:

| Fault in the product | Result |
|---|---|
| A merge skips the first record of each step | 307 violations |
| Recovery does not verify a chunk | Both blob scenarios fail: the refilled node has damaged copies |
| A partner record is never cleared | Both power cut scenarios fail while they wait for that |

A fourth, in the conversion, made that scenario hang on its trigger, which proves nothing about its checks.

Once, I also ran the old scenarios on ext4 with keys of 2 KB and 400 MiB disks, so that all of them use the index and direct I/O: 24 of
26 passed. Both failures came from that setup. S3 refuses such keys, and the long outage filled the disks, so its wiped node could not
be refilled; that record had no violation.

Not checked: power loss in the test bed drops unsynced bytes of the journal and of staged blobs only, so a missing sync of an index file
or directory is left to the store's crash tests. Recovery pacing runs in every scenario, but its rates are a matter for benchmarks.

| Test change | Verdict |
|---|---|
| `SilentPrimaryCostsOneHedgeDelayAndIsThenAvoided` expects the ping later | As strict: exactly one ping, and now none before `hint_delay`. The product pings later on purpose. |
| `ResolvesAnUnknownOutcomeByReading` counts records, not epochs | Equivalent, now that epochs skip |
| `SharedPublicationTest` waits 230 ms, not 50 | Follows the new spread, and is the sum of the two options with no slack. Unaffected nodes do get an epoch up to 180 ms later. |
| The rebuild tests lose `force`, and give every voter a log | Stricter: a loss must be named and confirmed. The gap grew from 1,000,000 to 2^20. |
| `StoreLossTest` expects generation 1 if the snapshot knows the store | Sound: an equal generation means the same store ID, and any other ID is still a new member. The cost is that the boot count is the snapshot's, so a disk that is also rolled back, to a time after that snapshot, keeps its vote. That is condition 1 of the fault model with an older last heartbeat. |
| The corruption scenario lost its outage branch | Stricter: it requires generation 1, and that damage was read |
| The `wait_for_all_voters` scenario moved, beside the partner record | Still tests the setting: without it, 6 of 6 runs fail |
| The deployment tests moved; a paused download waits 20 s, not 14 | The four rebuild cases under load and the two after a stop are unchanged; the longer wait is stricter |

## The repetition after segment reuse and disk format 3

By a reader who wrote none of the changes since `fe821d6`. The promises are those of the tables above, and these new ones. No earlier
scenario was built to reuse a segment, compress an index or refill an idle node.

| Promise | New scenario |
|---|---|
| A reused segment loses no write, and revives none | Overwrites on ext4. Hard links show when the newest segment is a reused file. One node then crashes, then all lose power, and none may report damage. Last, one is corrupted, collects garbage, and is made the primary. |
| A compressed index survives crashes; a full store serves reads and deletes | Stores of 64 MiB reach format 3, lose power during a merge, fill up until code 6, and all lose power |
| A refill may be interrupted | Once the wiped node has records with their payloads, both sources lose power, or it does, or writes and deletes begin. Its segments must then hold a sample of the payloads. |
| Releases work together | A new node is refilled from old ones, and an old one from new ones. No process may log an unknown message. |
| A directory stays at format 2 until it is two thirds full | `fe821d6` starts on nodes that were killed while they reused segments. It refuses format 3, and changes no file. |

The runs include the checker's own tests and `tests/cluster/test_upgrade.py`.

| Commit | Seed | Setup | Tests passed | Records | Operations | Violations |
|---|---|---|---|---|---|---|
| `d93c55a` | 600 | tmpfs, with `fe821d6` as the release | 65 of 65 | 43 | 336,316 | 0 |
| `d93c55a` | 601 | ext4; the long outage on tmpfs, after I had cut off its ext4 run at 54 s | 66 of 66 | 44 | 366,905 | 0 |
| `d93c55a` | 602 | Only the tests that need a release, with `b61a19c` | 3 of 3 | 2 | 116,401 | 0 |
| `a9d4f9f` | 610 | tmpfs, with `fe821d6` | 66 of 66 | 44 | 481,726 | 0 |
| `a9d4f9f` | 611 | ext4, without the long outage | 65 of 65 | 43 | 366,444 | 0 |

| Fault in the product | Result |
|---|---|
| A reused segment is not truncated | After the power loss two nodes get a new store ID, and the scenario cannot finish |
| A bit of each large write of recovered payloads is flipped | All 3 refill scenarios fail |
| No page carries payloads | All 3 fail, so they do reach that path |
| `RefillRequest` goes to old nodes too | At first this passed, because the node falls back after its timeout. It fails since the scenario reads the logs. |
| Decompression changes a key | Two nodes exit and the scenario cannot finish, which says nothing about its checks |

Not checked: a full record cache on real processes. The test bed's power loss truncates or zeroes unsynced bytes, so only `CrashTest`
brings back the old sectors of a reused file.

### Findings

No lost write and no wrong answer. After 22 s of 15,000 operations a second and 9 faults, each node had under 45 MB of anonymous memory,
40 descriptors and 60 MiB of segments.

**1. The test bed halved the write rate of a small, nearly full store. Fixed.** I suspected the compression. Three stores of 300 MB, 75% full, on
tmpfs, with 64 writes in flight; each row is one series of simultaneous single runs, in writes a second:

| `fe821d6` | New | Without compression | Without `SyncTracker` | It lists its markers |
|---|---|---|---|---|
| 10,000 | 6,100 | 3,700 | 10,800 | |
| 12,900 | 6,900 | | 13,900 | 12,200 |

Each sync of the index directory tried to remove a marker for every index file. That delay had also made merges easy to catch, so
`pause_during_merge` now stops the node before it looks.

**2. A store with a fifth of garbage can be marked full, as in `fe821d6`. Since [made rare](store-garbage-collection.md#small-stores-that-are-marked-full).** The same stores got 3,600 writes a second and a fault every 2 s.
Nodes were marked full in every run of both versions: `kFull` lasts until 9/8 of the reserve is free, here 3.4 MB, whatever the garbage. While finding 1
slowed collection, up to 2,115 writes of a run failed with "no space; not applied". With its fix, on a quieter machine, no write failed in 2 runs of each
version; the longest waits were 0.6 and 5.9 s, against 0.6 and 3.0 s in `fe821d6`. Keeping a full follower backlogged did not reduce the full marks, and was not kept.

Three failures were faults of my scenarios. One deleted a key whose put had been refused. One started the refill while the sources still counted
the preload as client traffic. In one the corrupted node never served a payload.

### Review of the changed tests

| Change | Verdict |
|---|---|
| `CrashTest` has a fixture, restores old sectors and runs until 5 segments are reused | Stricter. All three assertions are kept, and `OmittedSyncTest` shows that it can fail. Both passed in 6 of 6 runs. |
| `IndexFileTest` and `StoredFormatTest` have a parameter for compression | Stricter; the old cases are unchanged |
| `ModelTest` compresses in 4 of its 8 seeds | Each of its 4 configurations runs once in each format, instead of twice in one |
| `RecordAdmissionTest` has a cache of 0 bytes | Both bounds can still fail. No test covers the threshold of 15/16, which affects only speed. |
| `BoundsPeersAndSpreadsSuccessors` | Weaker on purpose: at least 35 peers instead of 90, and 3 inherited groups instead of 2 (`copysets.md`) |
| `PullsYieldAfterSlowRepliesOnlyToClientTraffic` | The same comparisons and factor, now with delayed replies and the default threshold |
| `BlobWriteTest` also drops `RefillRequest` | Needed to keep both preconditions |
| `PayloadCacheTest` passes a key hash | The same assertions. A new test reads each version of one key. |
| `rate_limiter_test`, `liveness_test`, `replication_test` and `test_upgrade.py` | Only new cases and moved helpers |
| The simulator restores etcd while few nodes have seen the lost epochs, and its final puts use blobs more often | Stricter |

### After the simulator's last fixes

At 4acca42 the unchanged scenarios and the upgrade tests against fe821d6 passed with seed 620: 65 tests, and 2 skipped. The author of those fixes started that run.

A second reader found the three fixes safe, and the two changes to the simulator justified. It noted that a write whose two copies are destroyed before its commit is still acknowledged, which the fault model
now states. And a node that registers again, while it already holds a map of its new incarnation, would wait for one more epoch. `RepeatedRegistrationTest` reproduces that: only a delta started the data service.
The reply to the registration now starts it too, if the map has that incarnation. Comparing only the epochs would be wrong: a map from a lost epoch
can be newer than the incarnation and lack it, and the node would exit as if another process had taken its ID.

## The repetition after unknown outcomes for retries

By a reader who wrote none of the product, at `b3f7cd4`. The promises are those of the tables above, and these. No earlier scenario
retried a write across `declare-lost` or `rebuild-map`, and the checker accepts an unknown outcome, so none required a retry to succeed.

| Promise | New check |
|---|---|
| A retry of a write that was never on 2 voters is not acknowledged, and restores its payload | Only the primary syncs 24 overwrites. Followers are wiped, and its payloads are damaged or intact. The group recovers by peering, `declare-lost` or `rebuild-map`. Each put must end with code 5, and its value must be readable without that primary. |
| A retry through a failover succeeds, and is applied once | 16 threads put if absent, with 30 ms syncs, through 7 faults of 5 kinds. Every put must succeed. |
| Both hold among nodes of the release | The same, with the monitors and the other nodes at `1e8a494`. In the first, the survivor runs the new build. |
| Format 3 of the release opens whole | All nodes lose power and start with the new build, and then again with the release. CI had only a sample store, and now also a stored cluster that `1e8a494` wrote. |

With `1e8a494` on every node, 4 of the first check's 5 cases fail with an acknowledgement, and the fifth met finding 1. So that promise holds only
once the survivor is upgraded.

| Seeds | Setup | Tests | Records | Operations | Violations |
|---|---|---|---|---|---|
| 700 to 702 | The unchanged tests with the long outage, `1e8a494` as the release, a load average of up to 200; 702 in `/tmp` | 195 passed, 3 failed, 3 skipped | 132 | 1,482,883 | 0 |
| 703 | Conversion, rolling upgrade, refills and failovers with `b61a19c` | 4 passed, 3 skipped | 3 | 108,548 | 0 |
| 710 to 712 | All, old and new, with the long outage and `1e8a494` | 196 passed, 6 skipped | 168 | 1,553,684 | 0 |

The 3 failures were `test_release_refuses_format_3_and_changes_no_file`, which assumed that no release reads format 3. It now fills the stores with the
release first, and skips if that wrote format 3. It still passes with `fe821d6`. Each skipped test needs another release.

Not checked: a retry of a blob or a delete across a new lineage, a client of the release that receives the new result, and the node metrics.

### Findings

**1. `declare-lost` can erase the surviving copy, also in `1e8a494`.** A node that has restarted but not yet registered answers an inspection with an
empty reply, which `AssessLoss` takes for a node without a copy. If the map still shows its previous incarnation as up, the command reports "no copy
survives", and with `--yes` restarts the group empty. Pause the monitors, kill 3 nodes, wipe 2, start everything with the survivor last, and run the
command at once: 8 of 40 runs lost an acknowledged object. The check of the row's version stopped 2 more. I saw no such plan when the survivor had been
marked down first.

`InspectNodes` now leaves such a refusal out, as it does a node that does not answer. That covers every caller: `explain` had also said that such a node
"does not store the group". A check in `AssessLoss` alone would have missed it. The test is `test_declare_lost.py`; it failed 6 of 6 runs before.

**2. `rebuild-map` needs 2 surviving stores.** With etcd restored and 2 of 3 disks wiped, it fails with "fewer than 2 stores have reported" although both
nodes are named. `operations.md` now states that limit. The scenario uses a fourth node.

One failure was a fault of my scenario: it killed every process within a second of the only lost epoch, so no witness of it remained.

## The repetition after the fix of `declare-lost`

By a reader who wrote neither the product nor the scenarios, at `d923548`, with `1e8a494` as the release and a load average of 75 to 130.

The fix is right: a node loads all its groups before it answers with counters, and a refusal has none. But the first reproduction depends on
timing, and this time lost nothing with the release either, so it needed controls. The table counts runs that planned "no copy survives".

| Reproduction | Release | `d923548` |
|---|---|---|
| The first one, which had lost 8 of 40 | 0 of 40 | 0 of 80 |
| Without waiting for the wiped nodes to register | 2 of 80 | 0 of 80; 5 said "still starting" |
| With 20 ms of network delay | 10 of 40 | 0 of 40; 12 said "still starting" |
| `test_declare_lost.py` | 6 of 6 | 0 of 6 |

The check of the row's version stopped the release's 12 wrong plans in the second and third rows.

| Seeds | Tests | Records | Operations | Violations |
|---|---|---|---|---|
| 720 to 722, with the long outage and the upgrade tests | 241 passed, 2 failed (finding 3), 6 skipped for need of another release | 166 | 1,546,487 | 0 |

The tables above have every promise of the README. They lacked those that `operations.md` makes for its commands. These checks
are single scripts, without load:

| Promise | Result |
|---|---|
| `safe-to-destroy` and `ok-to-stop` fail for nodes that a group needs | Finding 1. `ok-to-stop` did fail right after another voter was killed, paused, isolated or cut from power, and after a kill while etcd was down. |
| `wait-clean` and `remove` do not succeed on an outdated map | Both failed in all 6 runs with a restored etcd |
| `declare-lost` restarts a group from its best surviving copy | Finding 2. A plan whose best survivor, the primary, was wiped before the confirmation was refused in 3 of 3 runs. |
| A retry of a blob or a delete across a new lineage is not acknowledged | Code 5 in 3 of 3 cases, and the write is visible. With the blob's only copy damaged the key is unreadable, as the fault model says. |
| A client of the release understands that result | Code 5 in 4 of 4 cases, and its retry repairs a damaged inline payload |

Reading `rebuild-map` showed no path that takes a silent node for an empty one. The node metrics in the code are those that `operations.md` names;
their values were not checked. No record here covers wrong clocks, or S3's races of DeleteBucket with a write and of a completion with an abort.

### Findings

**1. `safe-to-destroy` and `ok-to-stop` answer from a map that the monitor knows to be outdated, also in `1e8a494`.** Drain nodes 3 to 5 of 6, take a
snapshot of etcd, add them, drain 0 to 2, and restore the snapshot. While `status` says that etcd has lost epochs, `safe-to-destroy` succeeded for 3 to 5, which
hold every copy, in 6 of 6 runs. `ok-to-stop` did in the 3 runs without a power cut. `AdminService::RunCommand` answers both before it checks `IsRebuildNeeded`.

**2. `declare-lost` commits an outdated plan, and erases a copy that has returned since, also in `1e8a494`.** Start all 3 voters on empty directories,
as after a failed mount. While the command waits for the confirmation of "no copy survives", restart one on its intact store. A new dry run now
names that copy, and a new command restores the object. But the old plan is still accepted: the object was lost in 4 of 4 runs in which that node was the second
or third voter. With the first, the row had changed, and 2 of 2 were refused. `DeclareLost` compares only the row's version, not the generations of the
inspected nodes. The operator did confirm the loss, so this is less severe than finding 1.

**3. The test bed's `pause` returns before the node has stopped.** `test_retry_of_a_write_with_one_copy_is_not_acknowledged` got an acknowledgement in 2 of 30
runs, and in 5 of 120 with diagnostics. In those 5, the 1 to 10 acknowledgements had arrived before the nodes were restarted, and a "paused" follower's segments held exactly
that many of the payloads. So the product was right. SIGSTOP stops the other threads only once the thread that receives it is scheduled. The test now
waits until every thread of both followers has stopped, with the same assertions: 300 of 300 runs passed, with seeds 720 to 749. The scenario that expects an
outage right after a `pause` or `power-loss` has the same race, though it did not fail; waiting in the test bed would fix both.

### Fixes

1. Both queries now have the guard of the commands that change the map. That also covers a monitor that is cut off from etcd, whose map may be old
   and which could not fail over the stopped nodes. The test is `test_safety_queries.py`.
2. The request names the epoch of its assessment, and the monitor refuses it if a member of a planned group has booted since. Incarnations cover more than
   generations: a rollback to an older or a newer snapshot need not be noticed. Refusing every newer epoch would be simpler, but after a disaster the map
   changes all the time, so a confirmation would rarely succeed.
3. `pause` and `power-loss` return only when every thread has stopped. The retry test is therefore as it was before.

## The repetition after the fixes for outdated maps

By a reader who wrote neither the product nor the scenarios, at `b344819`, with `1e8a494` as the release. The tables above still have every promise of the
README and the guarantees in `client.md`. `operations.md` gained two: the safety queries fail while etcd is unavailable or may have lost
epochs, and `declare-lost` fails if a member restarts before the confirmation.

| Reproduction | Release | `b344819` |
|---|---|---|
| Both safety queries after a restore of etcd | Approved in 1 of 1 | Failed in 6 of 6, 3 of them after a power cut |
| Both queries after every etcd member is killed | | Failed at once in 1 of 1 |
| Both queries after every etcd member is paused | | Failed only after 6 s, in 1 of 1 |
| A copy returns before the confirmation of `declare-lost` | Lost in 1 of 1 | Refused in 6 of 6 |
| The node with that copy is down at the confirmation | Lost in 1 of 1 | Lost in 5 of 5 (finding 1) |
| `declare-lost` of the release | | Refused, as a "malformed admin request" |
| `test_safety_queries.py` and `test_declare_lost.py` | 3 of 3 tests fail | All pass |

| Seeds | Tests | Records | Operations | Violations |
|---|---|---|---|---|
| 750 to 752, with the long outage and the upgrade tests | 248 passed, 1 failed (finding 2), 6 skipped for need of another release | 167 | 1,389,670 | 0 |

Wrong clocks and the two S3 races are still in no record. Of the guarantees in `s3.md`, the tables also lack the rejection of a wrong body, a repeated
completion, and the grace period of a replaced download; they were not checked here.

| Test change | Verdict |
|---|---|
| `policy_test.cc` | Stricter: every assertion is kept, and a plan from before a member's boot must be refused |
| `process_test.cc` | As strict: the wait now also ends on an exit, and a new assertion excludes that |
| `test_retries.py` relies on the test bed's `pause` | The same assertions, but the mixed cases lost their precondition (finding 2) |

### Findings

**1. `declare-lost` still commits an outdated plan if the member has not booted yet, also in `1e8a494`.** Proceed as in finding 2 above, but confirm
after the node has been stopped and given its intact store, and before it starts. A new command then refuses, because the node "is down and may hold the best
copy". The old plan is accepted, since no incarnation has changed, and the node discards its copy when it returns. In a control run that declined the
confirmation, a later command restored the object. `IsPlanCurrent` does not require that the members which were not named are still up, although
`operations.md` does. As before, the operator did confirm the loss.

The monitor now also requires that each member is up, or that its store is given up. A first version exempted only the nodes named in this request;
`policy_test.cc` showed that it then waited for nodes that an earlier command had declared lost.

**2. The mixed cases of the retry test still had the race of `pause`. Fixed in the test.** They run the release's `kaskade`, so also its test bed, which does
not wait. With diagnostics and a load average of about 160, 14 of 400 such runs got an acknowledgement. In the 11 whose diagnostics were kept, 1 to 15 replies
had arrived before the restart, and a "paused" follower held at least as many payloads. So the product was right. The test now pauses with the new build,
and keeps its assertions and the build of every process. Side by side with seeds 750 to 779, 3 of 150 runs failed without that change and 0 of 150 with it;
in those no follower held a payload.

## The repetition after the fix for members that are down

By a reader who wrote neither the product nor the scenarios, at `ee7e8a2`, with `1e8a494` as the release and a load average of about 100.

The fix is right. It exempts a member by its store ID of 0, which no node can register, and the named stores are given up before the check. Its test keeps every
assertion and adds the case of a member that has not booted.

| The node with the intact copy, at the confirmation of "no copy survives" | Release | `ee7e8a2` |
|---|---|---|
| Is marked down | Lost in 1 of 1 | Refused in 6 of 6 |
| Has restarted | Lost in 1 of 1 | Refused in 6 of 6 |
| Was just killed | | Refused in 3 of 3 |
| Lost power 1 s before | | Refused in 3 of 3 |
| Has just lost power | | Lost in 3 of 3 |

A new command restored the object after every refusal; for the second row, 3 further runs checked that.

**A limit remains.** The monitor checks its map, so it accepts the plan until it has detected the failure. The outcome is that of a confirmation just before the
failure, and the operator did confirm the loss. But `operations.md` promises a refusal if a member "goes down", where only "is marked down" holds.

| Seeds | Tests | Records | Operations | Violations |
|---|---|---|---|---|
| 780 to 782, with the long outage and the upgrade tests | 252 passed, 0 failed, 6 skipped for need of another release | 168 | 1,337,754 | 0 |

These promises are in no record, but the product's own tests cover them. The gateway's unit tests use a fake client, and `tests/s3` uses real processes.
Those named here passed in one run. The simulator and the client's unit test were not run.

| Promise | Tests | Gap |
|---|---|---|
| Wrong clocks | The simulator steps wall clocks by up to 1,000 h; `LearnsClockOffsetFromStaleRequest`; `test_unsigned_altered_and_expired_requests_are_refused` | No real node runs with a wrong clock. Clock rates never differ, so the read lease's margin for 1% of drift is not exercised. |
| DeleteBucket against a write | `BucketDeletionNeverLosesAWriteThatWasAcknowledgedOrRead`; `test_put_racing_with_bucket_deletion_is_kept_or_refused` | Failures only in the fake client |
| A completion against an abort | `CompletionIsAtomicAgainstAbortNewPartsAndTheSweeper` | The race runs only with the fake client |
| A wrong body stores nothing | `test_chunked_body_is_stored_only_if_intact`; `test_wrong_digest_or_cut_connection_keeps_the_old_object` | No node faults |
| A repeated completion | `DelayedCompletionAppliesOnceAndNeverRefersToReclaimedParts`; `test_multipart_upload_through_two_gateways`; `test_kill_during_the_completion` | None of these asserts that a client's repetition writes nothing |
| A replaced download stays readable | `KeepsThePartsOfAReplacedObjectForTheGracePeriod`; `test_a_paused_download_outlives_the_retention_of_its_overwritten_object` | The multipart case runs only with the fake client |

## Review of the tests that changed after release 0244dab

By a reader who wrote none of those changes. Each replacement was compared with the test of 0244dab. Every tightened test passed on unchanged
product code, so this review found no defect of the product.

| Change | Verdict |
|---|---|
| `AnyDamageKeepsStateOrRenewsStoreId` became the sweeps of `RandomStoreSalvageTest` | Stricter for bits and sectors, but weaker in four ways, all tightened. After a reported loss, any state of an unmarked group passed. Blob files were no longer damaged. Payloads were read after only 1 of 5 kinds of salvage. A new store ID went unnoticed. An absent or truncated `identity` is now swept too. |
| The two journal tests damage 2 bits, and accept a skipped boot count | Needed, since one bit is corrected. They also accepted a new store ID, and one checked only the lineage. Both now require the old ID, and that one the surviving records. |
| `DetectsDamageOfAnyByte` became a test with parity and one without | The first is stricter. The second checked only `VerifyBlocks`, and now reads through a cursor again. |
| `KeepsRecordsAndBoundsSize` counted the sizes in the manifest | Weaker: a file could exceed its recorded size. It measures the directory again, less the parity. |
| `CrashingFileSystem` kept the name of a file that a rename replaces | Right, but it always kept the new content. Half of the images now have the old one. |
| `SyncTracker` keeps that name too | Right. It shows only the new content, which is one of the two legal outcomes. |
| `RefusesDataWithoutIdentityAndKeepsIt` also removes the backup | Equivalent |
| `UnsyncedGroupDeletionKeepsOtherBlobs` requested a sync before it looked | Weaker: that sync could excuse a deleted blob. It now looks first. |
| The oversized key moved to `NodeTest` | Stricter, with a read. The request could have been invalid for another reason, so a key at the limit is now its control. |
| Three `PolicyTest` cases evict a voter first | Needed, since a settled row keeps its voters. The request with a stale version named a node that was down; that node now returns first. The lone voter's case now asserts that no target changed before the second failure. |
| `StoreLossTest` drains a node first | Needed for the same reason. It now asserts the change of voters. |
| The simulator skipped the count of entry copies for restored rows | Weaker for the rest of the run. It now requires 2 copies on the voters of the map, or on those before the restore. |
| `declare-lost` refuses a changed plan with another text | The members now answer first, so the test expects each of the two causes. `PolicyTest` covers the monitor's refusal. |
| `HelperChangesTheUploadBeforeItWritesTheObject` is gone with its mechanism | Stricter: three tests assert what clients see after an interrupted completion |
| `DelayedCompletionAppliesOnce...` does not count tentative objects | Sound: a reader settles such an object before it answers. The S3 simulator checks the answers. |
| The sweeper tests allow one more pass, and look only at data keys | Follows the new layout. The S3 simulator checks all keys at the end of each run. |
| The S3 simulator excuses four kinds of failure | Each needs a lost group or exhausted disks, and none returns wrong bytes. Judged from its journal and the conditions in the code, not by mutation. |
| The read lease's test and its two planted bugs are gone | With the feature. The rolling upgrade covers a cluster that had it. |
| `WriteTest` answers the client's pings | Needed, and the assertions are unchanged |
| `ScriptedCluster` and `MonitorTestCluster` start without ballots | The old cases are as strict, but run with the numbering of a cluster that is being upgraded. Only the takeover tests, the simulator and the real clusters run with the default. |

My first rule for the salvage was wrong: that an unmarked group equals one of its earlier states. A lost batch may hold only applications,
which leaves an old applied index under a current tail. The states are therefore compared after applying their tails.

Three planted bugs were no longer caught. Rule A withholds the acknowledgement by which `keep_blob_holders_across_rows` and
`acknowledge_destroyed_payload` had shown, and no schedule of its scenario reached `await_lost_first_append` any more. Each now fails a scripted test.

## The repetition for takeovers and the strict rule for old disks

By a reader who wrote none of the product, on builds from `1aa5f34` to `59fd0e2`, with `0244dab` as the release and load averages of 40 to 180. Earlier scenarios aimed
at one interleaving each. These put one disk fault or command amid random kills, stops, power losses, pauses, one-way cuts and delays of all nodes, often without monitors.

| Promise | Scenario |
|---|---|
| Takeovers need no monitor and give no wrong answer | 30 overlapping network faults without monitors; both voters fail or restart 10 to 300 ms after the primary falls silent |
| One disk may be rolled back, damaged or exchanged | Each 4 times in a run; single files of a dead or running node damaged or replaced by older versions; damaged incomplete uploads |
| Damage costs only what is damaged | A flipped bit in every run file, manifest, identity and sync mark of all 3 nodes; 2 or 3 nodes start on empty directories and then return |
| `wait-clean` and `safe-to-destroy` are true | After the answer, the drained nodes and one more are wiped; or both disks beside a repaired one, followed by `declare-lost` |
| `trust-disks` and `declare-lost` lose nothing that exists | Repeated while the other nodes fail and the absent one returns |
| Two copies at the acknowledgement | No put is acknowledged over 1 s after the second holder has died, while the last one has a slow disk |
| A restored etcd causes no old answer | With the monitors' backups, after voter changes and drains |
| A rolling upgrade | Old nodes crash and restart meanwhile; also with the release's client library |
| S3 requests are atomic | 3 gateways with clocks 10 minutes apart: self-copies, two completions against an abort, late repetitions, conditional writes, DeleteBucket, pauses and kills |
| A full cluster frees space; unknown requests are refused | Not kept as tests: 4 kinds of filling with a node down and another restarted; 229 unusual requests |

| Runs | Records | Operations | Lost writes or wrong answers |
|---|---|---|---|
| All builds | About 720 | 7.2 million, and 2 million of `kaskade bench` beside them | 0 |
| The whole directory at `59fd0e2`, seed 500: 110 tests pass | 85 | 690,752 | 0 |

As a control, the release failed 6 of 6 runs of the S3 races, and both runs each of the empty directories and the flipped bits. It also acknowledged a put with one copy.
After 128 random sets of faults ended, 40 new puts took at most 0.43 s.

### Findings

**1. Dead witnesses delayed a node's start by 6 s. Fixed (`address-check.md`).** It showed as a failed listing after a power cut, in 4 of 6 runs of one scenario.

**2. A put was acknowledged over 1 s after the second holder had died, behind a link of 20 Mbit/s.** I took it for a defect of rule A. But in 16 further runs at 10 Mbit/s, answers to listings came
up to 2.8 s after that death too, so replies wait that long behind large transfers. That is the documented limit of a travelling acknowledgement. I did not trace that one reply. The test now uses only a slow disk.

**3. Two older tests were wrong.** One damaged files before SIGSTOP had stopped every thread. The other failed a second rack 80 ms after a node had returned from a power loss, and expected writes;
rule O now makes those groups wait. It now lets that node catch up first.

**4. Not defects.** With 3,000 requests a second on 2 groups, 122 writes of one run outlived the table of results and got "outcome unknown". One listing failed within its 5 s directly after a restart of
all monitors and 3 of 5 nodes. A full cluster takes 4 to 5 s to refuse each S3 write.

**5. An incomplete blob that was damaged during a graceful stop could complete and count as a copy. Fixed (`surviving-uploads.md`).** It was found by reading.

A second reader reviewed the two changes of finding 3. `pause` is sound: it waits for the stop, and the damage and the assertions are the same. The wait for a clean cluster is accepted, since rule O
documents that outage. It is wider than the wait for one node's catch-up, and that test no longer fails a second target while a node recovers from a power loss.

Not checked here: read errors, failed syncs, damaged or exhausted inodes, TLS, etcd's NOSPACE alarm, wrong clocks on nodes, S3 after the loss of a group, old and new gateways together, more than 6 nodes,
and the limit of 1 s after a map change.

## Review of the tests that changed with admission, transfers and the client budget

By a reader who wrote none of those changes.

| Change | Verdict |
|---|---|
| `admission_queue_test.cc` became `admission_control_test.cc` | Weaker without need, and restored: 99% of the capacity, the longest wait instead of p99, half the resend interval, and the old loads. The overload lasts 300 s again, which shows a defect with 8 clients ([admission.md](admission.md)). For those it limits the time in flight only in the first 60 s, to 300 ms. |
| `StopsReadingFromClientThatDoesNotRead` expects congestion later | Follows the budget. But a reply can now become a refusal, which the count accepted. Every reply must have its chunk. |
| `StaysWithASourceThatIsBusy...` and the mocks answer pings | Needed. The product gave up a property: a download leaves a source that sends other replies, but answers a ping late. That could fail the download of a replaced blob within its retention, which is fixed and has a test. |
| `IdleUploadOutlivesTimeout...` | Stricter for the discard, but it had lost its limit of 20 ms for a write, which is back |
| `EmptyChunksCountAgainstTheStagingLimit` stages a chunk first | Needed, since a size query for an unknown blob no longer reaches the store. A new test floods that path. |
| `LostBatchBreaksOnlyItsGroup...` expects the loss mark | As strict: the sequence is still exact |

The first runs under load and under the sanitizers showed four tests that were wrong. Their replacements have no second reader yet.

| Test | Cause | Change |
|---|---|---|
| `LoadsEachKindOfScan` | A merge replaced the index between the prefetch and the call. The first guess, asynchronous readahead, was wrong: 3 of 240 runs failed without it. | Exactly 2 runs, and an assertion that the index stays |
| `DestructionCompletesPendingRequests` | The write was still queued, so `kCancelled` was right | It waits until the node has the write |
| `test_damaged_log_tail_with_another_node_down` | The entry was already durably applied, probably by the sync of a new term | It waits for the end of the failover |
| `LostPartOfJournalIsReportedOrCostsOnlyPayloads` | A lost batch can hold an installed record between entries that continue each other: 27 of 100 seeds failed | A key may lack a mutation outside the log. One of 87 seeds still fails, by a log whose terms decrease, which no group writes. |

The change to `LostPartOfJournalIsReportedOrCostsOnlyPayloads` was read a second time. It accepts the loss of a mutation outside the log only where the store has reported a loss, and still requires each key's version at the log's last position.
The wait that `test_damaged_log_tail_with_another_node_down` gained changes no assertion.

## The repetition for packs, forwarded uploads and stand-ins in 3 racks

By a reader who wrote none of the product, at load averages of 25 to 100. The earlier scenarios could not show much about these changes:

- **One put in 17 was a blob,** and few runs lasted the 10 s after which a replaced blob's space is reused. The new load draws sizes from 4 KiB to 16 MiB, a fifth of them within one byte of a
  limit. Disks of 128 MiB are overwritten completely before the first fault.
- **The test bed's power loss leaves packs alone.** A preloaded library now saves what each write to a pack replaces until a sync has ended, and the test reverts random sectors of that.
- **A failed request is always linearizable.** The new scenarios therefore also require that no request with a timeout of 60 s fails, except for space.

| Promise | Scenario |
|---|---|
| Acknowledged blobs survive a power cut | 3 or more cuts of all nodes amid overwrites of reused extents, some directly after a kill; no node may report damage |
| Damaged bytes are never served | One node's packs get an old table, old pages, a zero table or flipped bits, or are truncated or deleted, running or not. In half of the runs old and new extents coincide. |
| Full disks refuse puts, and deletes free their space | Filling with medium and large objects amid crashes |
| An open download keeps its version | 14 downloads, of the command and of S3, are read for 14 s after their objects were replaced or deleted |
| A failed hop costs only time | Each of 9 faults in turn, for 0.05 to 3.1 s, which is around the times of the down marks |
| A forwarded upload has 2 durable copies | Random faults, then a power cut and a wiped disk |
| Only an ended client loses its staged bytes | Clients are stopped for up to 8 s, with and without closed connections; the connections of a busy client close repeatedly |
| A late write of an expired blob is reported truthfully | 40 clients are stopped during the last sync, and continue around the expiry amid faults |
| Memory budgets only delay | 32 threads share 32 MiB of buffers; gateways with 32 MiB serve 12 racing clients, with copies and multipart uploads |
| No pair lies in one rack | With stand-ins for a failed rack, a second rack is wiped; or voters and stand-ins fail at random |
| A rolling upgrade | Blobs up to 4 MiB, while old and new nodes fail |

As a control I removed the sync between a pack's extents and its table. 2 of 3 runs of the power cuts then failed, with a group that never became clean.

### Findings

**1. An open download lost its replaced blob although the disk had space. Fixed.** Both native runs of that scenario failed with code 10, for objects of 11 and 16 MiB. No byte was wrong.
A node removed a replaced blob early, if nobody had read it *since* and the replaced blobs held a third of the space. But a paused download sends its keep-alive only every 3 s.

| Option | Verdict |
|---|---|
| Remember which blobs were read shortly before their release | Not built: a table on the path of every read, and only the download's source sees those reads |
| A minimum retention for all blobs | Not built: it removes the bound of 8,192 on what each checkpoint copies |
| Only blobs of up to 1 MiB go early | Chosen. The bandwidth bounds the number of larger ones, and they still go at once when space is short. |

A blob of up to 1 MiB takes one request. A download that delays that request can still lose it early; `Get` then starts again.

**2. A streamed upload whose only holder has lost its blob fails late.** After a stop of 5 minutes one put had not ended 120 s later. It had a timeout of 900 s, and by rule L an upload with one holder waits
half of that for a second one. With an expiry of 8 s and a timeout of 60 s, 10 of 120 such puts ended after about 30 s, each truthfully as "not applied". This is unchanged.

**3. Not a defect.** A put from a pipe fails with code 4 if its client is both disconnected and stopped for about 5 s. It was never applied. A stop alone, or a disconnect alone, failed none.

Five false alarms were mine: an S3 download that I left idle beyond the gateway's stall timeout, the ETag of a single put over 5 MiB, uploads that were recorded only at their end, a SIGHUP to stopped clients, and a leaked descriptor of a child's pipe, which looked like a hanging upload.

### The whole directory

| Commit | Seed | Tests passed | Records | Operations | Violations |
|---|---|---|---|---|---|
| `51b1bd1` | 700 | 129 of 131 | 106 | 1,367,750 | 0 |
| `b06831a`, with the corrected tests | 800 | 131 of 131 | 106 | 1,457,968 | 0 |

Both failures at `51b1bd1` were wrong tests. One expected writes after a power loss beside a stopped node, which is the outage of rule O; its random faults now leave the power loss for the end. In the other, a
monitor of 0244dab that could not read the newest map took the lead and answered `status` from its own. That test replaces disks against the upgrade instructions, and now upgrades that monitor before it asks.
The corrected tests pass with seeds 700 to 703. In the expiry scenario at `51b1bd1`, 9 late puts succeeded, 22 were not applied and 9 had an unknown outcome, all truthfully. With the client library of 0244dab, 5 of 5 native scenarios passed, with 101,496 operations.
