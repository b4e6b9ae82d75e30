# Bugs that the simulator found

The group protocol, monitor and client had run on real processes for about 15 minutes without a violation before the
simulator first ran. It found no fault in rules B, W, P, V and R, which had been modelled. The bugs below are in the
unmodelled rules D, L, C and O, and in the client's transfers. A rate is failing seeds over seeds run, with the scenario of
that time.

| # | Bug | Found by | Rate | Fix | Kept under test by |
|---|---|---|---|---|---|
| 1 | A blob write was acknowledged with one copy. Two expiry records named the blob; the table indexed only the first, and dropped it. A voter confirmed the restaged blob, then applied the second record and deleted it. | Payload-copies invariant | 2 in 40,000 | A voter confirms only after applying every release that the primary no longer indexes | `forget_second_blob_release`, `result_table_test.cc` |
| 2 | The same result after a crash: a voter would apply a release again, since its commit index was not durable. | Reading the code for 1 | Never seen | It syncs its commit index before it confirms | `confirm_blob_before_durable_commit` |
| 3 | A blob write was acknowledged with one copy. A holder confirmed, left the group, deleted it and joined again while the write waited. | Payload-copies invariant | 1 in 40,000 | Confirmations count for one row version | `keep_blob_holders_across_rows` |
| 4 | A put that was reported as "expired, not applied" was applied later by a delayed attempt. An expiry record has no timestamp, so forgetting it does not raise the duplicate horizon. | Linearizability | 2 in 60,000 | The outcome is unknown if another attempt is open | `client_trusts_blob_expiry` |
| 5 | A blob write was applied twice. An earlier expiry record stood for its request ID, so the write's own result was not indexed. | Exactly-once check | 1 in 15,000 | A request's own entry takes precedence | `result_table_test.cc` |
| 6 | A rebuild dropped a durable log tail that held one of the two copies of a committed payload, keeping it only in memory. | Payload-copies invariant | 1 in 60,000 | Apply the pages that cover the tail first | `rebuild_before_own_tail` |
| 7 | A node crashed with SIGSEGV. Tags restarted at 1 on each boot, and a late recovery reply matched the batch of a blob. | Crash of a worker | 1 in 15,000 | Tags include the incarnation; the reply is ignored for such a batch | `restart_tags_at_boot`, `accept_reply_for_blob_batch` |
| 8 | A rolled-back disk kept its vote, so an entry was committed with one true copy. An etcd write of sequence numbers that had timed out can land after a newer one. | Entry-copies invariant | 1 in 100,000 | The write is conditional on the key's revision | `etcd_log_test.cc` |
| 9 | Recovery never finished. A past member kept asking to expire a blob, and each release restarted a copy of that blob, which blocked the group's other payloads. | Convergence check | 1 in 100,000 | Past members do not ask; a copy whose bytes were dropped ends | `past_member_expires_blobs`, `restart_dropped_blob_copy` |
| 10 | An upload waited until its deadline for a holder that had left the group. | Request timeout | 32 in 40,000 | Drop the holder | `client_waits_for_former_holder` |
| 11 | The same for 20 s when that holder was the last spare and kept replying. | Request timeout | 1 in 15,000 | Drop it at once | `client_keeps_last_spare` |
| 12 | A write whose only blob was gone for good retried until its deadline. This came from a fix for a holder that was merely paused, and showed within minutes. | Request timeout | 76 in 25,000 | Keep retrying only while a holder is down | `client_retries_lost_blob` |
| 13 | After several refused rounds a download waited 38 s for one lost reply. | Request timeout | 1 in 30,000 | The timeout is at most 5 s | `client_download_timeout_unbounded` |
| 14 | An intact store became a new member. Its disk had been wiped and then restored from an older snapshot, so its store ID returned. A boot request from before the wipe, delayed by 400 ms, was registered, and the next real boot looked rolled back. With a second disk lost the group needed an operator. This had been listed below as a false alarm, and the invariant excused it. | Request timeout | Seed 1646 of one commit | From the second generation on, every boot is confirmed; the excuse is gone | `register_delayed_boot` |
| 15 | After `rebuild-map` took the map of a running node, each intact node that had restarted became a new member. Two of them in one group leave no blocking set. | The first runs that restored etcd | 12 in 5,000 | A store keeps its identity if its generation is unchanged, or if it has served the map's incarnation | `rebuild_retires_booting_stores` |
| 16 | An acknowledged write was lost when etcd lost only the epoch of a voter swap, and all power failed. Entries that were already durable on the new voters committed on seeing the swap, with no further sync, so no disk held its epoch. | Entry-copies invariant | 4 in 200,000; 1 was traced | Those entries wait for the primary's next sync | `commit_before_swap_is_durable` |
| 17 | A put failed with `CANCELLED`, "the client was closed", when its blob had expired before the write, although it had the payload and time left. | Final puts | 4 in 30,000 | It is `UNAVAILABLE`, so `Put` uploads again | `transfer_test.cc` |
| 18 | Unused blobs were released one for each expiry time. A primary with a full log drops the requests. | Convergence check | 1 in 300,000 | Ask again after an eighth of that time | `repeat_blob_expiry_late` |
| 19 | Monitors continued from a restored etcd. One heard the last witness, and told the others that the map was verified while it still read etcd to check that witness's newer epoch. | Entry-copies invariant | 1 in 20,000 | No verification while a claim is above the map | `verify_map_despite_claim` |
| 20 | A primary ignored a voter for the rest of its term. etcd had lost the epoch of that voter's boot, the voter had crashed before syncing it, and its next incarnation was lower than the one that the primary remembered. | Convergence check | 1 in 650,000 | A peer's incarnation is a claim, like a peer's row. The seed's schedule had changed by then, so only a unit test shows the fix | `forget_peer_incarnation` |

The cause of 8 was inferred from the trace and the code: the saved sequence was above the disk's when the disk was rolled
back, and the restarted monitor still admitted it.

Client histories showed only bug 4. The invariants over the disks show a lost copy at once, where a history needs a second
failure and a read as well.

I first blamed bug 16 on monitors that trusted a running majority. That was a bug too, and [map-rebuild.md](../map-rebuild.md#a-majority-is-no-witness) closes it.

An earlier run had hit bug 17, and the simulator avoided it by making its final puts inline when blobs expired within a second. The limit is now 200 ms.

The refusal of a recovery request at the rate limit was reached by 4 to 6 of 20,000 seeds, so any change of schedules could fail the coverage check. 3% of the
scenarios now combine a slow source, a short hold time and many moves, and about 280 seeds reach it. The rarest mark has 92 to 107.

## False alarms

- Most of the first 186 failures in 20,000 seeds were the simulator's own: a restarted client kept its peer ID, and received
  its predecessor's replies.
- Corrupting a payload while the "other copy" existed only in a durable image that the running store had already replaced.
- Undetected corruption of all 3 voters' copies, after which they release the good copy on a past member. No protocol can
  know that without reading every payload, so a version is now corrupted at most twice.
- With 1 to 4 retained results, a write that a handoff interrupts may rightly end with an unknown outcome.
- A timed-out write to the former etcd cluster landed in the restored one (1 in 100,000).
- After a restore of etcd, three kinds of run needed the operator, whom the simulator now plays: a node that was marked out while down
  stays out; a node that registered just before the loss, and never got its map, reports nothing until it restarts; and a client that
  alone saw a lost epoch times out until it restarts. None gave a wrong answer. `stuck-after-etcd-restore.md` has their fixes.

## Planted bugs that were hard to catch

With random faults, 6 of 31 planted bugs survived 5,000 seeds.

| Bug | What it took |
|---|---|
| `client_returns_unproven_entry` | A stronger check: an entry that a read returns must be on 2 voters at that moment. Seed 1 then caught it. |
| `skip_mark` | A fault that cuts the followers off during a voter change: seed 626. With probes of the key just written: seed 17. |
| `client_ignores_pending_voters` | That fault at a random time missed it in 3,000 seeds. Started by the swap request itself: seed 98. |
| `read_before_first_append` | The same fault, with a restart of the followers before the swap: seed 434. |
| `resume_term` | It was unreachable, since the monitor starts a new term at each boot. One switch now disables both guards. |
| `ignore_incarnation` | Never caught, in 5,000 seeds and then 3,000 with an aimed fault. The switch was removed; the check stays. |

Fixed bugs 1, 4 and 6, planted again, survived 7,000 seeds each. Three scenario focuses, each on a tenth of the seeds, brought
them to seeds 1085, 1363 and 314, and their first 15,000 seeds found bugs 5, 7 and 11. Bug 3 survived 4,000 focused seeds too.

## Keeping a fix under test

Bugs 2, 3, 7, 9, 11, 12 and 13 had no test but the campaign, which met them once in 15,000 to 100,000 seeds or never. A list of seeds
does not help, since one more message changes every run. Each now has a scripted test and a planted form, and the suite requires the
test to fail with it. Bug 2, which no seed has shown, takes 4 writes in one sync and a crash within 8 ms of the confirmation.

For bugs that are hard to script, the scenario was separated from the schedule, and each of its draws is keyed by its own arguments,
so that an added option shifts no other. Saving a scenario's values was rejected: it needs a list of about 100 fields by name.
A pinned scenario, the best of up to 5, catches a bug 25 to 160 times as often as random seeds do:

| Planted bug | Random seeds | Schedules of the pinned scenario |
|---|---|---|
| `rebuild_before_own_tail` | 2 of 20,000 | 10 of 1,000 |
| `client_trusts_blob_expiry` | 5 of 13,548 | 49 of 1,000 |
| `lease_never_expires` | 5 of 6,692 | 71 of 1,000 |
| `skip_lease_wait` | 5 of 5,280 | 154 of 1,000 |
| `forget_second_blob_release` | 5 of 4,440 | 57 of 1,000 |
| `ignore_wait_for_all_voters` | 5 of 3,091 | 40 of 1,000 |
| `client_ignores_pending_voters` | 5 of 1,489 | 322 of 1,000 |

## Half a million seeds

With stricter etcd restores, one of the usual 100,000 seeds failed, so I ran 500,000 (104 s on 32 cores). Five failed in all, and none does after these changes.

| Seed | Failure | Cause | Change |
|---|---|---|---|
| 52349 | Two keys stayed unreadable | A rebuild took two logs for divergent because they were shorter than a late witness's. It restarted the group from that log, and so committed two unacknowledged entries whose only payloads were damaged. | A log that ends earlier in the same term is a prefix. Ordinary peering then drops such entries. |
| 242494 | A node never came up | etcd lost the epoch of its boot before any map had reached the node. It waited for that epoch, and claimed only that of its map. | It registers again after 15 s |
| 321597 | A blob was never released | The one empty append after a catch-up was lost, and the primary expected no reply. The follower could not serve until the next write. | The follower asks again in each sweep |
| 408330 | Monitors continued from a restored map | The simulator: it dropped the messages in flight only on open links, so one from before the restore reached a new process | It drops them all |
| 302868 | A read timed out | The simulator: it wiped a pending voter and damaged the only other copy, which is outside the fault model | It counts copies on destroyed disks |

The first fix removes a needless restart, not its effect. A group that must restart by rule X still commits a damaged entry of its source's tail. Dropping it could lose an
acknowledged write that a past member holds, and asking the other survivors first was not built.

## A million seeds with takeovers

Seeds 1 to 1,000,000 at commit 40a41eb gave five failures.

| Seed | Finding | State |
|---|---|---|
| 910119 | A primary had lost the group, and the other holder of an entry had a damaged payload. The primary counted any other voter without history as a possible holder, but not itself. So it dropped that entry and two acknowledged ones after it. | Fixed [`ignore_own_lost_copy`] |
| 254400, 766729 | A key stayed unreadable after `rebuild-map`. The first is the damaged entry of `lost-history.md`; the second was not traced. | Both pass since 07766c5 |
| 840053 | The cluster ran on a restored etcd and moved a group. A node then showed a higher lost epoch, and `rebuild-map` gave the group its earlier voters, of which one holds the last commit. | Fixed [`rebuild_from_diverged_map`]; see `map-rebuild.md` |
| 2006944 | The epoch that jumped to ballots also marked a returning node of the old release up. | Fixed [`mark_old_node_up`] |
| 3105011 | My fix of that let no node return in the jump. With all nodes marked down nothing else changed, so the jump was never committed. | Fixed [`start_ballots_with_a_change`] |
| 4015879, with a restore in every run | A node had a lost row from a peer, and applied the restored map before any status had claimed that row. The new epoch hid the claim, so the loss went unnoticed and the group never changed its voters again. By reading, it could also end a hold wrongly. | Fixed [`apply_map_past_lost_row`] |
| 4037077, likewise | A node with a lost map subscribed to a standby before the leader skipped its epoch. The standby then sent it the restored map, which hid the loss, and could have made it delete groups. | Fixed [`publish_to_lost_subscriber`]; the node also refuses such a snapshot |
| 27976 | Both acknowledged copies of a blob were corrupted. A lagging voter had served it from its staged bytes just before, but lacked it when the entry arrived. | Fixed [`forget_blob_release`]; see `last-copy.md` |

By reading, the first had relatives: a voter that was rolled back, or rebuilt in an earlier peering (`damaged-tail.md`).

A campaign of 400,000 seeds before that one also had three faults of the simulator itself. It mounted an old disk after a snapshot of the same store had run, which is a rollback that nothing can detect. And in
two seeds its operator released a group whose source lost its disk between the inspection and the command; such a group rightly waits for `declare-lost`.

## An upload that waited for a replaced store

1,002,000 seeds at commit f0ebfb3 had one failure, 10315068. An upload's last holder was a store that its node had since replaced. The client kept it as a holder, so it neither failed nor started again, and ended
as "not applied" after its timeout. A holder whose generation the map has passed is now dropped.

My first version of that also dropped a holder that the client's older row still listed. The upload added it again at once, in a loop. 20,000 seeds passed, and 24 of the next 1,002,000 (from 20,000,000, commit ebdfc3e) did not.
Four more of those failed, and still do. None loses data or gives a wrong answer:

| Seeds | Failure |
|---|---|
| 20813014, and with the same symptom 20835080 and 20950594 | After a restore of etcd, a client learns a lost row from the only node that has it. The rebuilt map does not replace that row, so the client's reads of that group time out until it restarts. Since fixed: `stuck-after-etcd-restore.md`. |
| 20641040 | Over 5 million events in one simulated second. The trace shows the releases of two blobs being appended again and again. The cause was not found. |
