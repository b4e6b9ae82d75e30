# Open finds of 0.3.0

Two testers found these on the unchanged programs of 0.3.0, on a loaded machine. None loses data or answers wrongly. No fix has been tried, so each suggested fix is untested.
Each has a test that is expected to fail, with a control that lacks the trigger. The counts are the testers'.

## Found by an independent model tester of replication

**A lagging voter wins a ballot.** The successor is cut off for 20 s under load, and the primary pauses for 0.3 s while it catches up. Puts and gets then stall for 16 s with 500,000 missed records, and 27 s with 1.1 million (2 of 2 runs; 0.3 s if the third voter lags).
`WinsBallot` and `IsEligibleForBallot` (`src/replication/election/takeover.cc`) test only `HasCaughtUp()`, which stays true for a process that has not restarted. Nothing replaces the winner: `ChooseRatifiedPrimary` (`src/monitor/placement/primary_policy.cc`) needs `current_voters`,
which a peering primary does not list, and `Peering` hands the term on only for lack of space. Without writes a page holds 128 records (`ComputePageScale`), so the stalled group catches up at its slowest rate.
Suggested fix: a primary that must catch up hands the term to its source. Test: `tests/promises/test_lagging_primary.py`.

**The monitors appoint a lagging voter.** The preferred primary crashes, and after 20 s of writes all processes crash and start again. Puts and gets stall for 10 and 19 s with 1.1 million missed records (2 of 2 runs; 0.01 s if a follower crashed first).
`RankVoter` (`primary_policy.cc`) ranks returning voters only by `is_preferred`, although each `BootRequest` has its log's end. Suggested fix: the same handoff, or a rank by that end. The test is in the same file.

**Each term restarts a new member's copy.** With 300,000 objects, 2 ms of network delay and a pause of the primary of 0.2 s every 5 s, a replaced disk is still a learner after 70 s (2 of 2 runs; it votes after 10 to 15 s if a follower pauses).
False takeovers on busy cores did the same in two audit runs. At 3 million objects, one takeover a minute should suffice; that was not run. `Group::StartTerm` destroys the `Follower` with its `CatchUp`, whose cursor is only in memory, and the next one calls `StartRebuild` and `StartPass(0)`
(`src/replication/catch_up/catch_up.cc`). A lagging voter likewise starts again at its commit index. Suggested fix: keep the cursor across terms, as `Backfill` does; rule Y9 and its model must change with it. Test: `tests/promises/test_copy_across_terms.py`.

**A former stand-in copies the whole group before it votes.** A voter is evicted and returns. While it pulls its payloads, its stand-in stays a past member, and the group takes 90,000 writes. After a second eviction the same stand-in is a learner, and the crash of a follower stops the group for 12 s with 590,000 objects
(2 of 2 runs; 0.01 s if the old copy is gone, or not behind the purge horizon). `MayJoinLog` (`src/replication/catch_up/log_only.cc`) requires an empty copy, so this one is rebuilt at a stand-in's rate.
Suggested fix: `ChooseSubstitute` prefers a node without a copy, or such a copy may join the log. It must not be deleted, since it may have the last copy of a payload. Test: `tests/promises/test_former_stand_in.py`.

**A node that restarts often never scrubs.** With a restart every 4 minutes, a flipped byte remained after 11 minutes, while another node had repaired its own after 10 (one run). `Scrubber::next_pass_time_` (`src/store/scrub/scrubber.cc`) is not stored, and each start sets it 10 minutes ahead.
`IndexScrubber` and `HeaderScrubber` do the same. Suggested fix: store the end of the last pass with the scrub's cursor. Test: `tests/promises/test_scrub_with_restarts.py`.

### Leads that nobody has tried

- Once, `split --all --force` of 4 groups with 400,000 keys, just after a drain, its undoing and corrupted payloads, cut the rate to 30 to 200 requests a second for 20 s, with waits of 6 s and no down mark. Two directed runs did not repeat it.
- The lagging voter's backlog has no bound beside a cut link, a slow link or absent monitors, since nothing evicts it.
- By reading, after a split a child's scan by index passes all of its sibling's entries on the event loop, without a bound if one hash has most keys.
- By reading, `largest_hash_object_count` is the longest run in key order, so interleaved keys of two adjacent hashes should make automatic splits reach the greatest depth.
- By reading, a node that crashes and restarts with a period under 30 s is never evicted, so its groups get no stand-in.
- Counters that wrap, 3 million keys with one hash, and stores over 1.5 GB.

## Found by an independent model tester of the clients and the gateway

Each showed in at least 3 of 3 runs, and its control passed 2 of 2. The causes come from reading. The memory limits are RLIMIT_DATA. The tests are in `tests/cluster/test_client_memory_shares.py`.

**Waiting puts make a client refuse those of healthy groups.** With a limit of 1 GiB, 2,647 puts of 100 KB wait for a group without a quorum. Of a burst of 1,000 for healthy groups, 687 to 707 then fail at once with code 4, while all older ones stay.
`AdmissionControl::FindExcessRequest` takes its victim from the common queue whenever that is not empty, and never from the stalled lane that holds the memory. All clients of a process share the budget.
Suggested fix: refuse the oldest unsent request of the stalled lane first.

**Stalled gets block all of a client's gets over 1 MiB.** A group's nodes stop answering while two gets of 64 MiB hold the eighth of 1 GiB that buffers may take. A get of 2 MiB from other nodes waits for their timeout, and failed in 1 of 3 runs.
`CollectDownload` keeps its `object_buffers` reservation until the timeout, and `BufferWait` is first in, first out. Suggested fix: while others wait, a get that makes no progress drops its buffer, and starts again later.

**Open downloads exhaust a client's memory.** Each `StartDownload` holds 1 MiB until its first `Read`. With a limit of 512 MiB, 476 take 508 MiB, and connections then fail with `out of memory for a frame`.
`StartDownloadUntil` fetches the first chunk through `WaitForData`. `DownloadOperation::AddPieces` reserves nothing for it, because `done_` is set, and the constructor reserves nothing for `outcome.data`.
Suggested fix: charge that chunk to the share of read-ahead, and fetch only the record when the share is used up.

### Leads that nobody has tried

- 3,000 native clients at 1,500 requests a second stopped 6 nodes and the monitors through handshake timeouts. 600 clients beyond the nodes' descriptor limit caused takeovers and timeouts for admitted clients; 20 did not. All shared 2 cores, so a lack of CPU time is not ruled out. Refused clients dial again every 50 ms.
- One refused put of 900 MB marked three empty nodes of 500 MB as full, and two were still marked 12 s later. By reading, each such episode multiplies a node's share by 0.8 again (`node_policy.cc`).
- In one run on filling disks, S3 puts got status 507 only after 7 to 17 s, although 4 s are promised.
- By reading, a range near the end of a popular clip waits for the cache's load of all earlier blocks, the fair queue charges a listing as one small request, and the hash pool is shared by stream instead of by access key.
- A real cgroup, 5 GiB through S3, and counters that wrap.
