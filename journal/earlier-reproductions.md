# The reproductions of earlier releases, run again

Independent model testers of the releases 0244dab and 34df209 wrote 174 scripts, each of which shows one bug on real processes. They are not in this repository, and share no code with its tests. This is their run on 59ed5317.
Those that take under about 2 minutes ran again on the code of dedb0917.

## Method

Each script ran in network, mount and PID namespaces of its own, 6 to 14 at a time, and those for scale and load one at a time. The 32-core machine had a load average of 110 to 320, so no time here is a figure of the product.
A script exits with 0 if its promise holds, 1 if not, and 2 if its setup fails. I read the last line of each run too, since a script whose trigger no longer reaches the code also exits with 0.

No script showed a lost write or a wrong answer. One found [a new outage](bugs/hung-winner-stops-group.md), now fixed, and reported it as a setup failure.

## What does not hold

| Scenario | Result | Why |
|---|---|---|
| A gateway pauses for 20 s during the download of a replaced object | The download is cut short | A [known issue](../docs/known-issues.md) |
| 6 nodes on 2 cores get 5 times their capacity for 5 s, and one is killed | About 200,000 of a million requests time out, unapplied, in 2 of 2 runs | The backlog needs at least 33 s at the spare capacity of 60%, and the timeout is 30 s. One run of 34df209 failed none, but its requests waited for up to 40 s, partly in the generator. It completed 83% of its capacity during the overload, against 79% and 57%; the noise of those runs hides whether that is a regression. Twice the capacity for 10 s holds. |
| 40,000 concurrent requests for one key, and a rack fails | 2 and 4 false down marks, in 2 of 5 runs; no request fails | 34df209 had one in 1 of 3 runs. Probably the machine's load; not repeated on an idle one. |
| 128 readers of a viral object delay other reads of one gateway thread by at most 250 ms | 260 ms in 1 of 5 runs, and 75 to 137 ms in the others | The script reads its other objects repeatedly, so they are presumably cached too, and share the viral object's [flow](s3-fair-queue.md). 2 MiB at a 129th of the thread's rate in that run, 1.1 GB/s, takes 250 ms. |
| 1,000 stalled uploads delay a small get by at most 1 s at p99 | 1.4 s in 1 of 2 runs | The miss was at a load average of 297 |
| Listings over 3 million tombstones delay no get by over 100 ms | 218 ms, and 18 ms in a second run | The miss was at a load average of 286, where gets beside a single listing took up to 74 ms |
| Stand-ins vote as soon with 500,000 objects in a group as with 50,000 | The setup timed out in 2 of 4 runs; the other two held | Its 2 million puts have 150 s |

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
