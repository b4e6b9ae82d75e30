# Tests that failed once on an overloaded machine (open)

**Found by** one run of all stages on commit b2670b1, and one of the gate on 678358b, beside builds and other tests, at load averages of 100 to 350 on 32 cores. The sanitizers and the fuzzers passed. No cause below is known.

| Test | Failure | Afterwards |
|---|---|---|
| `test_salvage_omits_a_truncated_put_that_garbage_collection_moved[True]` | Its setup found no survivor segment in 20 s | Passed one rerun, and the gate |
| `test_self_copy_needs_only_the_group_of_its_object` | A put to an available group got status 500 | The same |
| `test_feed_of_the_client_key_names_no_released_blob` | Its setup saw no release in 120 s | Passed the gate |
| `test_uploads_beyond_the_memory_budget_succeed_on_a_saturated_link` | 3 of 48 uploads got 503 | The same |
| `test_restore_from_before_the_compactions_of_etcd_and_the_witness_files[12000]` | 9,479 groups were not clean in time | Passed one rerun |
| `test_equal_nodes_purge_their_tombstones` | Tombstones kept a node full | The same |
| `test_full_stores_are_split_emptied_and_filled_again[5-20-200000]` | 3 puts gave code 5 | The same |
| `test_children_move_apart_and_their_space_returns[50000-power-loss]` | The blobs were not removed in 240 s | The same |

## Simulator seeds

A seed names a schedule only for its commit.

| Commit | Seed | Check | State |
|---|---|---|---|
| b2670b1 | 25155456112 | An early purge | Fixed |
| b2670b1 | 25155431144 | A fork of the map | [Open](three-failing-split-seeds.md) |
| b2670b1 | 25155459706 | The feed reported a false loss | Not examined |
| b2670b1 | 25155495829 | A put's payload expired | Not examined |
| 76e9517 or shortly before | 300904 | A request timed out | Not examined |
| With [an unmerged patch](../patches/retarget-at-down-mark.patch) | 6719, 9265 | A group never served after `declare-lost` | Not diagnosed; the traces suggest an older defect |
| The same | 13744 | A committed entry was on one voter, after a silent rollback beside a salvage | Not diagnosed, and that build is gone |
