# The promise check

The simulator, `kaskade bench` and most tests were written together with the product, so they can share its mistakes. This check lists what the brief and the manual promise, records
what clients send and receive while real processes fail, and tests that record against each promise. Its author wrote none of the product. [Earlier checks](earlier-promise-checks.md) cover the releases up to 0.2.0.

**Result:** no lost write and no wrong answer in 140 runs with 5.9 million requests. It found one stall and another in its fix, two statements of the manual that were too wide, and by reading one defect of load shedding.

## Method

The recorder and the checker share no code with the product or with `tests/promises`, and are not in this repository. Each run starts 3 to 9 nodes, 3 monitors, etcd, 3 gateways with 1 or 2 threads and mostly 2 index servers.

| Load | Requests |
|---|---|
| C API, with timeouts of 15 s, 1.5 s and 0.2 s; C++ client; command line | Puts, gets, ranges, heads, deletes, conditions and paged listings on shared hot keys, from 0 B to 5 MB, and to 64 MB in two runs. Other keys are written once, so that no later write hides a loss. |
| S3, signed by the recorder and never retried | The same, and copies, batch deletes, wrong checksums, completions that race each other or an abort, and buckets that are deleted beside puts |
| Versioned buckets | A new one every 4 s, whose versioning is enabled amid writes. Puts, completions, markers, gets and deletes by ID, and listings in pages of 3 to 1,000. |
| Cached objects | Two keys of 200 to 900 KB, which are read 17 times for each write, in caches of 16 MiB |
| Two change consumers, of native keys and of a bucket | Each keeps a copy from a saved cursor. It is killed, follows, or pauses past a retention of 20 to 300 writes. |
| Services | Overwrites at the moment of an expiry, with days of 5 s; a policy that is put and deleted; puts in ffmpeg's style; a bucket whose usage is known |

One thread injects the scenario's faults. In most runs a second splits groups, also forcibly, and a third kills, pauses, isolates, wipes and rolls back index servers. At the end a run reads every key, destroys two nodes of the
clean cluster, runs `declare-lost`, and reads every key and version again. The two scenarios with damaged files skip that loss.

The checker searches for a linearization of each key without using native versions. A page of a listing counts as a read of every key in its range, and so does a consumer's copy after a run of `changes` that succeeded.

## Promises

The counts are totals of the first 93 runs.

| Source | Promise | Check | Count |
|---|---|---|---|
| Brief | An acknowledged write is durable on 2 replicas, and is not lost | Power loss of everything with a wiped disk; damaged, full and rolled-back disks; the final loss of two nodes | 88 final losses |
| Brief | Each key is linearizable, and what was read never vanishes | The search, across all four interfaces | 152,054 keys |
| Brief | A group with one live replica answers nothing | Two of three nodes are dead or silent | 196 requests |
| Brief | 99% of the groups serve within 1 s of the map change | One run of `kaskade bench`; see below | 32 single-node events |
| [Client](../docs/client.md) | Bytes are intact; a retry applies once; a refused write is never applied; versions grow; codes and timeouts; each callback runs once | Every request | 1,081,879 payloads |
| Client | O1: a shed put was not applied, and the shedding ends | 9,000 puts a second with callbacks of 200 µs, and then a listing | 104,451 shed of 162,000 |
| Client | T1: transfers of unavailable groups block no others | 32 transfers of one client beside two silent nodes | 3,185; **finding 1** |
| [Operations](../docs/operations.md) | Requests continue through one failure, a second after the eviction, damaged payloads, planned changes, new addresses, and outages of monitors or etcd. Full disks serve reads. | No request fails or takes over 3 s, or 5 s beside a second failure or disk faults | 235,116 requests |
| Operations | Verdicts, probation, stand-ins, `ok-to-stop` and `safe-to-destroy` | `status`, `locate` and the exit codes | 1 to 9 each; `ok-to-stop` none |
| Operations | Splits change no answer | All checks of this table, beside manual and automatic splits | 2,587 splits |
| Operations | H1: with one rack, copies are on three hosts, and the loss of one stops nothing | `locate`; hosts are killed, paused, isolated and wiped | 60,063 requests |
| [Recovery](../docs/disaster-recovery.md) | W1: the witnesses repair a restored or emptied etcd, and nothing is lost | After drains, also with a power cut, a wiped disk and deleted backups. No command is run, and the epoch must not decrease. | 34 repairs |
| Recovery | Q1: writes that a false `declare-lost` displaces can be restored, and replace no later write | The nodes return, also after splits; `quarantine restore`; then every key is read | 397 writes of 21 losses |
| Recovery | Q2: without a loss nothing is quarantined | `status` at the end | 83 runs |
| [Index servers](../docs/index-servers.md) | I1: a page is right or it fails | As reads of each key; after a declared loss, equal to the gets | 124,380 pages; index servers confirmed at least 84,068 requests |
| Index servers | I2: exact usage is exact | Compared with its bucket's only writer, 0.5 s after a write | 3,395 reports |
| [Changes](../docs/changes.md) | C1: a run shows every earlier write, also after a crash or a rescan | The copy as a listing | 18,760 states, 2,471 rescans |
| Changes | C2, C3: only committed writes, each key in order, and `loss` only after a loss | Each line | 444,725 lines |
| [S3](../docs/s3.md) | Completions are atomic and repeatable, and exclude an abort; DeleteBucket excludes a put; no part leaks | Models of uploads and buckets; the native keys after the sweeps | 67,599 uploads, 2,926 buckets |
| S3 | V1, V2: once versioning is enabled, each write adds one version, and only a delete by ID removes it | A search whose state is the key's stack of versions | 3,039 keys |
| S3 | L1, L2: a rule deletes nothing early, nothing outside its prefix and no current version, and in the end all that is due | Reads around the expiry; final listings | 108,297 reads, 2,796 of them after an expiry |
| S3 | The cache is linearizable | As any key; the gateways' metrics show that it was used | At least 74 GiB from caches |
| S3 | G2: puts through one gateway apply in order | 2 to 8 puts that wait for no response, and then a get | 10,421 sequences; **finding 2** |
| S3 | A1: a revocation applies at once on its gateway, and within 4 s on all | Anonymous gets for which only one answer is allowed | 24,141 |

## Runs

All ran on a shared 32-core machine, at load averages of 75 to 290. There were 37 scenarios.

| Commit | Seeds | Runs | Requests | Faults and splits | Reported violations |
|---|---|---|---|---|---|
| `59ed5317` | 1000 to 1037, 1100 | 37 | 1,188,821 | 1,506 | 9, all explained below |
| `c47acc77` | 2000 to 2021, 2100, 2101 | 23 | 1,122,026 | 1,976 | 0 |
| `d6b133a1` | 3000 to 3020 | 20 | 868,591 | 1,180 | 0 |
| `facaf4bf` | 4000 to 4012, 4100 | 13 | 646,220 | 773 | 0 |
| `8e1aedd0` | 5000 to 5021, 6000, 6001 | 23 | 1,071,431 | 1,223 | 7, all of finding 5 |
| `78eaaac2` | 7000 to 7021, 7100 to 7102 | 24 | 1,010,680 | 1,265 | 0 |

**The repetition on `78eaaac2`** follows the fixes of all findings. It was run by a second model, which wrote neither the product nor the checker, and no run was repeated. Three of its runs check T1 beside paused, isolated, killed
and hung nodes: none of 6,737 transfers failed, and none of the 6,352 in available groups took 5 s. The restore of the whole site gave 500 histories that are not linearizable, and the checker rejected all 76 mutations.
Under clock steps, 10 writes had an unknown outcome before their timeout (code 5, or 500), and one sequence of overlapping puts was reordered (finding 2); the checker allows both.
In 2 runs of finding 5's reproduction, the median put took 20 to 30 ms and the longest 2.8 and 0.6 s. The later fix c3f76249, for damage to a run that a checkpoint is writing, was not in these programs.

**The limit of 1 s.** `kaskade bench` ran 240 nodes and 4,000 groups at `d6b133a1` for 12 minutes, with 8 ms syncs: kills, power losses and a pause, two racks of 40, a node that flaps every 20 s, and one that returns after 10 minutes.
Its 3,659,301 requests had no violation and no failure. From a map change to the first write took at most 185 ms for a node, and 244 ms for a rack. But the run is void, since its generator lagged by 401 ms at p99, and it had two stalls of 3 s.
The first began 1.5 s after a rack's kill and hit the unaffected groups alike, which points at the machine. I did not trace the second. So this run says nothing about stalls.

## Controls

| Control | Result |
|---|---|
| The search against plain enumeration, on 8,000 random histories of keys and buckets | They agree. The model of versions has no such comparison. |
| 76 mutations of a real record: 41 for the earlier checks, and 35 for versions, policies, lifecycle rules, put order, usage, the cache, shedding and the change stream | Each adds a violation of its kind |
| A restore of the whole site under load, which does lose writes | Reported in all 3 runs: 337 to 392 histories are not linearizable. In the two that I read, V1, L1, I2 and C3 fail too, and in one A1. |
| The former control: a disk is rolled back while the monitors and the other holder are down | It no longer loses a write, and is now a scenario |

The checks that compare one value at once have no mutation: Q1, Q2, H1's placement, W1's epoch, L2, and those of the operator's commands.

## Findings

**1. Large puts stall beside a hung disk. [Fixed](bugs/large-puts-wait-for-hung-disk.md).** Two puts took 5 s although their groups had two working voters. Without the second fault and on a quieter machine, it reduced to this: 6 nodes, 100 threads that each put 1 MB a second,
and one disk whose syncs hang, or take 8 or 30 s.

| | Median | p90 | Longest |
|---|---|---|---|
| No fault, or a paused node | 30 ms | 40 ms | 70 ms |
| A hung or slow disk, 6 runs | 30 ms | 30 to 210 ms | 3.0 to 3.1 s |
| Release 0.2.0 with syncs of 8 or 30 s, 2 runs | 30 ms | 40 to 220 ms | 3.2 and 3.5 s |

The puts that are in flight stall together, after 6 to 7 s, and after 3.7 s at twice the rate. So a number of bytes triggers it, probably the node's limit of 256 MiB of unwritten chunks. I did not trace it further.
`tests/cluster/test_large_puts_beside_hung_disk.py` reproduces it. With puts of 4 MB from 60 threads, the p90 is 1.1 to 1.3 s throughout, against 0.7 to 0.95 s in 0.2.0 and 0.1 s without the fault.
After the fix the longest put of 1 MB took 0.4 s in 2 runs. With 4 MB the p90 was 0.2 s, and the longest put 2.4 s.

*Wrong guess:* that the transfer scheduler had caused it, since 0.2.0 showed no stall in 6 runs. But that release has no action `block-disk`, so those runs had no fault.

**2. The order of overlapping puts depends on the wall clock.** Three sequences were out of order in a run with clock steps. The check's library shifts a process's clock but not the kernel's timestamps, so it exaggerates this. A real step can
still reorder running puts, as [the design](s3-put-order.md) accepts, and the manual had said that nothing depends on a wall clock. It is corrected, and the checker now allows it under clock steps.

**3. The sweeper can cancel PutBucketVersioning.** About 1% of them got `SlowDown`, some within 0.2 s and without a fault, with a sweep every second. A repetition succeeds. The manual had named only the writes that cancel it after 10 s, and is corrected.

**4. Load shedding can cut a running download of a multipart object. Found by reading, not reproduced, and fixed by exempting downloads.** `ObjectReader::OpenNextPart` starts each part as a new request, which a client that shed load refused after the response had begun.
A gateway's uncached gets are all downloads, so those are no longer shed.

The reproduction failed because a gateway seldom sheds. Batch deletes of 40,000 keys a second at a gateway that was stopped 80% of the time were shed in 1 of 4 runs, and in none of 9 further attempts with other rates and pauses.
In five of those, gets that arrived later stayed unanswered for seconds. So the backlog seems to form before the requests reach the client, whose queue is all that the shedding watches.
`tests/s3/test_overloaded_gateway.py` is expected to fail. It sends 400 DeleteObjects of 1,000 keys to a gateway that is stopped 90% of the time, on 3 shared cores: in 4 of 4 runs none got `SlowDown`, and the slowest get took 6.2 to 10.9 s.
Without the pauses it took 0.1 s (2 runs). Where the backlog forms has not been measured.

**5. The fix of finding 1 skips a healthy voter.** A node keeps its slow mark for a while after its disk has recovered, and only a third of the nodes can have one. If another disk then hangs, it stays unmarked, and uploads
use it in place of the healthy one. On 3 nodes, puts of 3 MB from 16 threads took 1.7 to 2.6 s at the median, against 0.2 to 0.4 s before that fix, in 2 runs each. Without pauses between the puts, some took 15 s.
`tests/cluster/test_large_puts_beside_hung_disk.py` reproduces it. It is [fixed](bugs/large-puts-wait-for-hung-disk.md).

**Not defects.**

| Report | Cause |
|---|---|
| A listing failed after 4.5 s, before its timeout | Documented for clusters with index servers. The checker now allows it, if it names an unavailable group. |
| Three racing DeleteBuckets took 5 s beside one dead node | Writes kept cancelling them while single requests took up to 1.4 s. The manual allows such restarts until the timeout, so DeleteBucket is now exempt from the limit of 3 s. I inferred this from the record and the code. |
| 20,000 groups on 3 nodes could not create a bucket within 10 s, in both attempts | The machine: beside it, 0.2.0 was further from serving all groups after 2 minutes. That scenario ran with 2,000 groups instead. |

## Not checked

- Scale: the independent checker saw at most 9 nodes, 2,000 groups and 2 index slices, and so no map relay, no choice of witnesses among many nodes, and no balancing by disk size.
- Stall figures, recovery rates and fairness among access keys.
- `rebuild-map` and `trust-disks` on their own, `ok-to-stop`, quarantine after a fork of the map or for S3 objects, salvage's verdicts, and `restore-previous`.
- Upgrades and mixed releases; installation.
- Batches through the C++ API, and `ChangeStream` in the library. S3 and the command use both.
- The change stream and usage of versioned buckets, copies of versions, expiry of delete markers, rules that abort uploads, and changes of a rule.
- A consumer that crashes before its first cursor: the recorder then discards its copy. Two attempts to make it miss a delete in that state failed.
- Key scopes and their rotation, CORS, forms, presigned URLs, TLS, the access log, metrics and alerts; most limits on input.
- Read errors, failed syncs, and real disks: all stores were in tmpfs.
