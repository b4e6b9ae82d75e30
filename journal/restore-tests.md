# Tests of restores, before and after the witnesses

The tests of a restored or empty etcd asserted the steps of the former mechanism: `map_store` `behind`, held groups, and the groups that `rebuild-map` listed. [Witnesses](map-witnesses.md) removed all three.
Deleting the tests would have lost their triggers, each of which had found a bug. So each trigger is kept, and its expectation is one of four:

| Expectation | Assertion |
|---|---|
| **Repair** | Without a command, etcd holds the newest epoch, and each acknowledged value is served |
| **Wait** | Without a quorum, a get gives the acknowledged value or code 4, and nothing else. The old tests accepted any other error, "not found" included. Once the holder returns, its value is served without a command. |
| **Confirm** | `rebuild-map`, `trust-disks` and `declare-lost` each name the absent witnesses, warn of older values, and change nothing without the confirmation. This replaces "`rebuild-map` lists the group". |
| **Quarantine** | After a fork within the fault model's limits, the displaced write is listed, and `quarantine restore` serves it |

The files are in `tests/cluster`, and share `restores.py`. Names lack the prefix `test_`. A number is the position of a known issue in the README of 34df209.

## `etcd_repair.py`

| Former test | Now | Why it is as strict |
|---|---|---|
| `map_rebuild`: `rebuild_the_map_while_the_nodes_serve`; `map_history`: `rebuild_map_stores_the_map_at_once…` | `etcd_is_repaired_while_the_nodes_serve` | Repair under the same verified load. The drain survives, and the epoch is in etcd. New terms are no longer needed. |
| `map_rebuild`: `…from_the_backups_after_a_full_stop` | `etcd_is_repaired_after_a_full_stop` | Repair, now also without backups |
| `map_rebuild`: `a_snapshot_is_noticed_without_backups…` | `an_epoch_without_a_new_term_outlives…` | The lost setting returns, and the 3 s before the power cut are gone |
| `map_rebuild`: `rebuild_waits_for_nodes_that_only_the_stores_know` | `repair_waits_for_witnesses_that_only_the_nodes_know` | Wait, with the same nodes named |
| `map_rebuild`: `a_declaration_is_refused_until…3_seconds…` | `etcd_is_repaired_without_a_destroyed_node` | Repair. The timer is gone: a quorum decides. |
| `map_rebuild`: `monitors_without_backups_wait_for_a_paused_node…` | `monitors_without_backups_continue_beside_a_paused_node` | The opposite by design: five certain witnesses prove the map. All objects are read. |
| `map_rebuild`: `a_group_is_held_until_two…` | `a_group_waits_for_two_of_its_original_stores` | Wait, by a get in place of a status field |
| `map_history`: `a_snapshot_is_not_merged…`, `monitors_that_started_on_an_empty_etcd…` | `an_empty_etcd_begins_no_history…` | No epoch is created, even by a confirmed `rebuild-map`. All objects are read. |
| `map_history`: `a_damaged_epoch_in_etcd…` | `a_damaged_epoch_in_etcd_is_repaired` | Repair |
| `map_history`: `a_client_opens_through…`, `a_primary_uses_a_resumed_voter…` | The same | An empty etcd no longer freezes the map, so the second also runs with a stopped one |
| `rebuild_beside_new_nodes` | `new_nodes_join_after_etcd_is_emptied` | Repair, and both nodes join |
| `late_nodes_after_rebuild`: `a_removed_node_that_restarts…` (18) | `removed_nodes_join_after_a_repair` | Unchanged, without its mark |
| `rebuild_beside_outdated_pair`: `…two_former_voters` (76) | `repair_keeps_a_write_beside_two_former_voters` | Repair |
| `restore_beside_stale_monitor`: `a_restart_of_etcd_voids_no_proof…`; `restore_beneath_running_monitor`: `failover_works…` | The same | Unchanged, but for the wait for holds |
| `outdated_doubt_in_backup` (75) | `a_lost_backup_voids_no_proof_of_a_planned_stop` | Two restarted witnesses of three need an override. It uses `rebuild-map`, which releases no group, so the proofs must still hold. |

## `restored_disks.py`

| Former test | Now | Why it is as strict |
|---|---|---|
| `rebuild_after_rollback`: `rebuild_lists_a_group_that_a_…_endangers` (three) | `two_restarted_nodes_wait_for_the_only_holder…`, `a_group_that_a_rollback_endangers_needs_a_second_confirmation` | Confirm and Wait. After a false confirmation the group still waits, unless only the absent node saw the boot. |
| `rebuild_after_rollback`: `rebuild_from_the_map_of_a_node…` | `a_running_witness_reveals_a_return_to_a_former_machine` | `declare-lost` lists the group |
| `rebuild_after_rollback`: `…proven_intact` | `declare_lost_lists_no_group…` | The same, and the group serves |
| `rebuild_after_rollback`: `a_disk_that_goes_back_with_etcd…` | `a_holder_that_answers_only_as_a_witness…` | Wait. The holder is cut from the other nodes before it completes the quorum. |
| `rebuild_after_rollback`: `a_disk_from_before_a_rebuild…` | `a_disk_from_before_a_repair…` | Wait. Node 2 starts earlier, since a boot needs two witnesses. |
| `rebuild_beside_outdated_pair`: `…a_restored_disk`, `…a_replaced_disk` | `repair_keeps_a_write_beside_…` | Repair. The setups override missing quorums while etcd is intact. The second ends with one witness, whose restart needs another override. |
| `rebuild_from_rolled_back_source` (14) | `group_serves_beside_a_restored_disk…`, `group_serves_if_the_restored_disk…` | Repair. The controls without a restored disk are `repair_keeps_a_write_beside_two_former_voters`. |
| `rebuild_beside_equal_past_member` (7) | `repair_keeps_a_write_beside_a_past_member…` | Repair |
| `rebuild_from_node_backups`: three restores; `restore_beside_unfinished_catch_up`; `restore_beside_newest_unfinished_copy` (13) | The same checks | `declare-lost` in place of `rebuild-map`, or no command. Issue 13 keeps its mark. |

## `restore_beside_stale_monitor.py` and `restore_after_voter_change.py`

| Former test | Now | Why it is as strict |
|---|---|---|
| `restore_beside_stale_monitor`: the gets (1), and `a_rebuild_after_the_return_of_the_holder…`; `restart_of_replaced_monitors`; `second_restore`; `restore_beneath_running_monitor`: the proxy | `the_older_copies_…` | Confirm and Wait |
| `restore_beside_stale_monitor`: `a_rebuild_after_the_restore_lists_the_group`; `rebuild_by_stale_monitor` | `the_older_copies_wait_for_the_holder_beside_an_empty_etcd` | Confirm and Wait |
| `restore_beside_stale_monitor`: `…a_failed_delete…`; `failed_delete_after_result_expiry` (5) | `a_false_confirmation_leaves_the_write_in_quarantine` | Quarantine, since the test confirms `trust-disks` falsely |
| `restore_beneath_running_monitor`: the voter change; `new_monitor_after_restore`; `undetected_etcd_restore` (2) | `restore_after_voter_change.py`, with the same setups | Wait. They did not check before that the write is served in the end. |

## `quorum_override.py`

| Former test | Now | Why it is as strict |
|---|---|---|
| `rebuild_from_node_backups`: `commands_name_the_cause…` | `commands_name_the_cause_without_a_quorum` | The same refusals, in the state that now blocks the map |
| `map_rebuild`: `rebuild_gives_up_only_named_nodes…` | `only_named_nodes_are_given_up…` | Confirm. All 24 groups are listed, a running node is refused, and all values are served. |
| `map_history`: `rebuild_from_a_single_surviving_store`; `promises/rebuild_with_drained_survivor` | `groups_restart_on_the_new_disks…` | The same values after `declare-lost` |
| `rebuild_without_lineage_source` | `declare_lost_lists_a_group_whose_second_voter…` | The same list after a repair |
| `map_history`: `the_backup_of_an_abandoned_history…` | The same | It is not continued even when its monitor is the only one. Five skips make its epochs the higher ones in nearly all runs, not in all. |
| `map_rebuild`: `a_late_node_reveals_a_snapshot…` | `a_late_node_of_a_restored_site…` | Quarantine. Each key must have the newer value; either was accepted. |
| `late_nodes_after_rebuild`: `…stop_the_monitors` | `late_nodes_of_an_abandoned_history_quarantine_its_write` | Quarantine. By design they stop nothing. |
| `rebuild_after_two_etcd_losses` (6, 15) | `an_override_after_a_second_loss…`, `a_second_loss_of_etcd_keeps_the_write…` | Wait, and `rebuild-map` serves the write. No order of the epochs is skipped. |

`holds_after_etcd_election` is now `etcd_election`, and `put_timeout_in_held_group` is `put_timeout_in_waiting_group`. Both are unchanged. `promises/unreadable_index_at_start` has lost the mark of issue 50. `undetected_divergence` overrides the quorum of its two restarted nodes.

## What the new forms found

- Issue 15 was not ended by the witnesses alone. After the override had chosen the second history, the monitor still held the durable sequences of the first, and gave both intact stores new generations. It now forgets them.
- The design expected `rebuild-map` to keep the history that two of three witnesses hold. A witness learns that an epoch is certified only with the next request, up to 200 ms later. If the second history had one epoch, and ended within that time,
  its witnesses still have the common ancestor as their base, and accept the first history without an override. That follows a false confirmation, so it is within the limits, and a test expects the write in quarantine.
- That test then failed in one run of four. If one of those two nodes counted as rolled back and the other only as diverged, the group could not peer, and `declare-lost` found nothing to restart. A copy without a lineage is inspected as an empty log of
  lineage 0, which is the lineage of most groups. The reply now marks it with a gauge; another value in the field would make the programs of 0.2.0 rank that copy highest.
  Its unit test showed that a diverged copy could also outrank the intact voter by its records. It now yields to a whole log, as a damaged copy does.
- In about one run of eight, `trust-disks` waited for its whole timeout of 30 s and gave an unknown outcome. Its monitor had completed a rival's epoch, heard at most half of the nodes, and yielded, which suspended the override. An override now continues.
- An override while only one node answers leaves one witness. The restart quorum of one is two, so that node's next restart needs another override even if all nodes run. The setups therefore wait for the node that they start.

## Independent review

A reviewer who wrote none of these changes compared the removed and changed pytest cases with those of 34df209. The tables above hold: each trigger survives, and each added override is one that the design requires. These did not hold:

| Finding | Now |
|---|---|
| The known issue of 5 epochs a second in a blocked drain was blamed on 0244dab and deleted. With 1,024 groups, new, mixed and 34df209 clusters all commit 39 or 40 epochs in each 8 s. | A known issue again, tested on a new cluster |
| `wait_for_awaited_nodes` overrode the quorum in any cluster. That would hide an outage of 8 nodes without one rack, which must need no override. | It overrides only with 3 nodes |
| `BootTest.KeepsOneLeaderBesideARefusedNode…` could not fail. A duplicate is refused only if it repeats one nonce, so nothing was refused. `IsLeader` also no longer shows a standby that acts for a stalled leader. | It asserts a refusal, and that no standby sends one. It fails without its fix. |
| `lost_node_before_placement` vanished without a replacement | Both commands are refused before the first epoch, and the cluster forms |
| No test refused a downgrade of a store | Restored for format 5 |
| Eleven files were deleted as tests of 0244dab, but their faults apply to any rolling upgrade: drains, rollbacks, salvage, power cuts, `declare-lost`, `trust-disks`, partitions of monitors, S3 listings | Restored as long tests beside 34df209. Four former known issues pass there. |

Accepted: the archives of `test_stored_testbeds.py` keep their assertions, and `CatchUpTest.NoRequestIsLostDuringAVoterSwap` still asserts that the swap precedes the end of the catch-up.
The salvage tests that now call `quarantine restore` expect less than before, as rule S says. Tests of eras, holds, read leases and `.s3/upgrade` went with their mechanisms.

Left open: `CutLinkTest.OneMonitorLeadsIfEachLacksTheReportsOfANode` also uses `IsLeader`, so it now counts only elected leaders. `partly_isolated_monitor_in_upgrade` has no form beside 34df209.
The deleted unit tests of `src/monitor` were checked only by name.
