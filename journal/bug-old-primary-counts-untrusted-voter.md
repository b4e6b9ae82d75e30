# A primary of 0244dab peered with an upgraded voter whose disk had rolled back

**Found by** a model fixer, from a tester's lead that such a voter serves beside an old one after a power loss. With a rollback and the other holder down, a get returned the value before an acknowledged put.

**Cause.** An old primary waits for a voter that is down only if a restarted voter names it as a partner. Upgraded nodes keep no partners, so during an upgrade neither rule protected the write.

**Fix.** In a term without ballots, an untrusted voter names both other voters as its partners.

**Cost.** Such a group waits for the absent voter as it would under a new primary. `trust-disks` sees that wait only once the primary is upgraded.

**Limit.** The old primary keeps its own [defect](rollback.md): it ignores the partners if a voter that has not restarted has a later entry. `test_an_old_primary_with_a_later_entry_waits_for_the_holder_of_a_write` shows the loss in 3 of 5 runs, and is expected to fail.
No report can prevent that. The monitors could, by appointing an upgraded voter in each peering group whose primary is old and whose third voter is down; that has not been tried.

**Test.** `tests/promises/test_mixed_rollback.py`.
