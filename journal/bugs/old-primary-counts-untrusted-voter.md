# A primary of 0244dab peered with an upgraded voter whose disk had rolled back

**Found by** a model developer, from a tester's lead that such a voter serves beside an old one after a power loss. With a rollback and the other holder down, a get returned the value before an acknowledged put.

**Cause.** An old primary waits for a voter that is down only if a restarted voter names it as a partner. Upgraded nodes keep no partners, so during an upgrade neither rule protected the write.

**Fix.** In a term without ballots, an untrusted voter names both other voters as its partners.

**A hole in that fix.** The old primary keeps its own [defect](../rollback.md): it ignores the partners if a voter that has not restarted has a later entry. That lost the write in 3 of 5 runs.

**Second fix.** An untrusted voter reports only to a primary that is known to be upgraded. If an old one repeats its request, it cannot peer without that voter, which then asks the monitors for the term and applies rule O itself.
That holds [beside old monitors too](old-monitor-disables-trust-rule.md). To the model this is a lost message and an appointment, so its rules stay as they are.

| Rejected | Reason |
|---|---|
| The monitors appoint an upgraded voter beside a voter that is down | They know neither who is untrusted, nor a node's release just after their own start |
| The voter reports no history | The primary would not wait for it, and could count a rolled-back disk of its own |

**Cost.** Such a group waits for the absent voter as it would under a new primary. If it needs the untrusted voter, it takes one more epoch to peer.

**Tests.** `tests/promises/test_mixed_rollback.py` and `test_an_old_primary_with_a_later_entry_waits_for_the_holder_of_a_write`.

**`trust-disks` refused.** An independent model tester of the first fix found that it also applies to the first start after a graceful stop of 0244dab, which leaves no proof. If a second voter fails during that restart, the group
waits for it. `status` names that node, but `trust-disks` refused, since the third voter can neither be fenced nor say that its log is durable.

Without ballots, only the primary gives that voter entries, so its fence suffices. Durability matters only for the source, and an entry that is committed although the upgraded voter lacks it is durable on the old one.
The command now releases those groups (`tests/promises/test_trust_disks_with_old_primary.py`).

**Open.** If the old voter is ahead only by uncommitted entries, nothing shows what its disk has, and its crash could lose a write that the other voter has just discarded. The command
leaves such a group out, and names the node to upgrade. The test covers that too, and `test_trust_disks_releases_a_group_whose_old_voter_has_uncommitted_entries` is expected to fail.
