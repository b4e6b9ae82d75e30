# Bugs about copies that an earlier change fixed

Independent model testers of safety found these on release 0244dab. Their scripts were run again on real processes, and hold.

| Bug | Cause and fix | Test |
|---|---|---|
| A silent rollback lost writes while their other holder was down | [rollback.md](../rollback.md) | `test_rollback_waits_for_the_other_holder`, `RollbackTest` |
| `declare-lost` erased a copy that was catching up | [last-copy.md](../last-copy.md) | `UnfinishedCatchUpTest` |
| `declare-lost` was confirmed between a power loss and its down mark | [operator-answers.md](../operator-answers.md) | `test_declare_lost_asks_the_members_again_after_the_confirmation` |
| A past member deleted the last intact copy beside unread damage | [last-copy.md](../last-copy.md) | `PastMemberTest` |
| An unacknowledged write hid an acknowledged value | [last-copy.md](../last-copy.md) | `tests/promises/test_lost_write.py` |
| A large put was acknowledged with one copy | [acknowledgement.md](../acknowledgement.md) | `src/replication/log/acknowledgement_test.cc` |
| State that could not be decoded was read as empty (by reading; no script) | [operator-answers.md](../operator-answers.md) | `AdminTest.JudgesNoBootWhileSavedSequencesCannotBeDecoded` |
| A node without its blobs counted as complete | [read-errors.md](../read-errors.md) | `test_node_without_blob_directory_is_not_clean_until_it_is_refilled` |
| A start on empty mount points stopped groups for good | [former-stores.md](../former-stores.md) | `test_disks_that_return_after_a_start_on_empty_directories_serve_again` |
