# The reproductions of earlier releases, run again

Independent model testers of the releases 0244dab and 34df209 wrote 174 scripts, each of which shows one bug on real processes. They are not in this repository, and share no code with its tests. This is their run on 59ed5317.
Those that take under about 2 minutes ran again on the code of dedb0917, and [on 78eaaac2](#the-run-on-78eaaac2).

## Method

Each script ran in network, mount and PID namespaces of its own, 6 to 14 at a time, and those for scale and load one at a time. The 32-core machine had a load average of 110 to 320, so no time here is a figure of the product.
A script exits with 0 if its promise holds, 1 if not, and 2 if its setup fails. I read the last line of each run too, since a script whose trigger no longer reaches the code also exits with 0.

No script showed a lost write or a wrong answer. One found [a new outage](bugs/hung-winner-stops-group.md), now fixed, and reported it as a setup failure.

## What does not hold

| Scenario | Result | Why |
|---|---|---|
| A gateway pauses for 20 s during the download of a replaced object | The download is cut short | A [known issue](../README.md#known-issues) |
| 6 nodes on 2 cores get 5 times their capacity for 5 s, and one is killed | About 200,000 of a million requests fail, unapplied, in 2 of 2 runs | The client sheds load, which 34df209 does not: see [below](#the-mixed-overload). Twice the capacity for 10 s holds. |
| 40,000 concurrent requests for one key, and a rack fails | 2 and 4 false down marks, in 2 of 5 runs; no request fails | 34df209 had one in 1 of 3 runs. A node's thread is busy for seconds: see [below](#the-run-on-78eaaac2). |
| 128 readers of a viral object delay other reads of one gateway thread by at most 250 ms | 260 ms in 1 of 5 runs, and 75 to 137 ms in the others | The script reads its other objects repeatedly, so they are presumably cached too, and share the viral object's [flow](s3-fair-queue.md). 2 MiB at a 129th of the thread's rate in that run, 1.1 GB/s, takes 250 ms. |
| 1,000 stalled uploads delay a small get by at most 1 s at p99 | 1.4 s in 1 of 2 runs | The miss was at a load average of 297 |
| Listings over 3 million tombstones delay no get by over 100 ms | 218 ms, and 18 ms in a second run | The miss was at a load average of 286, where gets beside a single listing took up to 74 ms |
| Stand-ins vote as soon with 500,000 objects in a group as with 50,000 | The setup timed out in 2 of 4 runs; the other two held | Its 2 million puts have 150 s |

## The run on 78eaaac2

168 of 169 runs of 168 scripts held, with the ported copies below, in 408 s at load averages of 107 to 219. None showed a lost write or a wrong answer. The programs lack the later fix c3f76249.
Six scripts did not run: the mixed overload, the listings over 3 million tombstones, a nearly full store, and three that take over 10 minutes. Neither did the variant with the gateway's pause, so those rows above stand.

**Does not hold: 40,000 concurrent requests for one key, while a rack is killed and restarted.** It had 2 false down marks in 365,891 requests, with no failed request and no violation. Of 8 further runs, made to find the cause,
5 had one false mark each, and none had a failed request or a violation. The write p99 was 5.7 to 10.0 s in all 9.

**Wrong guess:** the machine's load. The marked node is running, and does not answer.

| Evidence | Result |
|---|---|
| The monitors' logs, for 5 marks | A probe was unanswered for 1.1 to 2.4 s. Four of the nodes had just restarted, and one had had no fault. In the three timelines that I read, the node was up again after 0.3 to 1.1 s. |
| `/proc/PID/task/TID/schedstat` during 2 of those silences | One thread of the node ran for 1,647 of 1,682 ms and for 2,259 of 2,276 ms. It waited for a CPU for 36 and 16 ms. |
| `perf` during another, 170 samples | One thread was busy throughout: about 60% in `pread`, 17% in `memset` and 15% in CRC-32C. A restarted node had the same profile at that time. |
| The reports of 6 runs, with and without a mark | 93 to 151 takeovers from a node without a fault |

**Open.** Catch-up and peering were the suspects, and were wrong. With call stacks, 366 of the 372 samples in index scans come from `PayloadVerifier::LoadPage`: each retry of a put that may be committed has its payload verified (rule A).
That scan starts at the put's index and has no upper bound, so for a hot key it presumably passes the deletion marker of every later version before it finds a record.

Urgent jobs also all take a step in one turn of the event loop. Limiting that to 16 ([patch](patches/bound-urgent-verifications.patch)) did not help: 2 of 6 runs had a false mark, with it and without. The next attempt should end the scan at the job's last index.
`tests/cluster/test_hot_key_failover.py` has the workload. I did not profile 34df209. It was [fixed later](bugs/hot-key-stops-all-groups.md).

## The mixed overload

**Verdict.** This release fails requests here and 34df209 does not, because of [load shedding](load-shedding.md), which works as documented. It also recovers more slowly from the killed node, for a cause that I did not find. I changed no code.

**Wrong guess:** "the backlog outlasts a timeout of 30 s". The timeout of `bench` is 60 s. Its `failures_by_cause` names every `UNAVAILABLE` "cluster unavailable until the deadline", and the script does not print `errors`.
In every run below, each sampled error was `overload: the client's thread lacks the CPU time`. In the two timelines that I read, the failures begin 3.0 and 3.8 s into the overload, and shedding needs 3 s.
The two earlier runs kept no `errors`, so for them this is an inference.

The runs alternated, at a load average of 70 to 170, on about the code of 0657b526. The nodes had 2 cores, and the generator's 3 clients had 4 or 2 others, all shared with other work. The script scales its load by each build's own closed loop,
which gave 39,600 a second against 32,700 and 33,600 for 34df209. So all other runs took 36,000 as the capacity, and offered 180,000 during the overload. No run had a violation or a false down mark.

| Failed requests | 34df209 | This release | The same without shedding |
|---|---|---|---|
| The script's own rates | 0, 0 | 3,240 | |
| Equal rates, 4 cores for the generator | 0, 0, 0 | 0, 11,472, 41,731 | 0 in 5 runs |
| Equal rates, 2 cores | 0, 0 | 58,119, 21,022 | 0, 0 |
| Longest wait | 21 to 45 s | | 25 to 38 s |

In a traced run, one client's thread was 95 to 100% busy by the wall clock during the overload, with 53 to 70% of a core. So a threshold above 80% would have refused too. The nodes were saturated as well, and the backlog would have
drained in time, so the refusals gained little. A shedder that refuses only what cannot start before its timeout would avoid them, but would first build the queue whose cost it exists to save. Not built.

The other figures, at equal rates and with 4 cores. The middle column has the runs with and without shedding. In the last, a write asks for a takeover at its second hedge, as before 6d1bc699; its 3 runs with shedding failed 0, 33,947 and 39,816 requests.

| | 34df209, 3 runs | This release, 8 runs | Second hedge, 5 runs |
|---|---|---|---|
| Completed during the overload, in thousands a second | 28 to 41 | 26 to 50 | 28 to 53 |
| Node CPU time for each operation, µs | 53 to 56 | 53 to 61 | 51 to 60 |
| False takeovers | 69 to 168, mean 104 | 106 to 289, mean 196 | 66 to 192, mean 118 |
| Recovery traffic after the restart, GB | 0.8 to 1.0 | 1.2 to 2.1 | 1.3 to 2.2 |
| Time to clean after the restart, s | 12 to 25 | 17 to 37 | 17 to 27 |

- Throughput and CPU time differ by less than the noise.
- The earlier request for a takeover probably causes the additional false ones, though the ranges overlap. It stays, since 6d1bc699 made it for shorter stalls.
- **Open:** the recovery traffic is larger in every run, and the hedge does not explain it. The untested suspect is that uploads now [overrun their busiest voter](transfer-scheduler.md) or skip a lagging one, which then pulls the blob.
- **Open, in both releases:** part of the backlog often waits for 30 s, half the timeout, while the nodes have spare CPU time. That is when its [pacing](admission.md#how-fast-a-backlog-drains) ends, so a client presumably underestimates the capacity.

## Setups that no longer work

Each copy below holds.

| Change of the product | Scenarios | The copy |
|---|---|---|
| Keys under `.s3/` need the admin key | `Last-Modified` after takeovers; a drain beside a download, and beside an upload; the parts of an abort; the sweeper after a loss; a viral object; read errors in the index | Passes `--admin` |
| A completion is one batch entry | A completion races an abort; its repetition races a put | Stops or kills the gateway while that entry waits for its sync |
| Parts have other keys | The time to reclaim parts | Lists `.s3/n/` |
| A deleted bucket's fence refuses a late put | A skewed gateway reads from a deleted bucket | The stale object cannot exist. All reads must return the acknowledged value. |
| The map needs a majority of the witnesses | etcd and the backups are restored while the only nodes with newer epochs are down | That state cannot arise. Only the two stale voters miss the epochs: a read times out, and returns the new value once its holders are back. |
| `rebuild-map` warns, and counts no groups | etcd is lost after a rollback, and the only intact holder is down | After the confirmed override all 20 keys have older values, as it warns. `quarantine restore` brings back all 20 once the holder has returned. |
| A learner votes only with its payloads | `declare-lost` of the old nodes during a `replace` | They fail in the middle of the copy. It lists all 8 groups. |
| Nodes share two connections | A flipped bit in a frame's size | Flips it in the busier one |
| Index servers answer listings, and no native client writes S3 keys | The CPU time of a listing with a delimiter | Counts their time too, over 100,000 keys that it puts through S3, in place of a million |
| Blobs of up to 1 MiB are packed | The scrub across restarts | Uses larger ones, and restarts every 2 s, since a pass after damage takes 5 s |

The scrub's copy at first failed in 4 of 7 runs, with a pass that ended and had not read the last object. That object was presumably still in the log tail when the pass began, and a restart forgets the second pass for such entries, so it
waits for the next periodic one. With one more put behind it, 7 of 7 runs held; an eighth failed in its setup.

## Scripts that exited with 0 and proved nothing

| Scenario | Why | The copy, which holds |
|---|---|---|
| Clients that read no reply | The node refused their handshake, which was that of 0244dab, and "grew by 0 MB" | Speaks today's framing, and checks that replies have payloads. 16 clients grow the node by 105 MB. |
| Inodes run out; a start on a full file system with staged blobs; a drain of a slow disk | Their blobs are now packed, and have no file or directory | Uses blobs of 1.1 MB |
| Deletes empty a full store | It ended while the disks still had under 11 of 200 MiB free | Waits for half of the space; 139 MiB or more return |
