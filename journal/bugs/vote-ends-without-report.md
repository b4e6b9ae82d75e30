# A group continued without the disk that held an acknowledged put, and hid the put

**Found by** two independent model testers of [the wait for an unmounted disk](unmounted-disk-ends-wait-for-voter.md).

**How it showed.** A and B acknowledged a put, the power failed, and B was rolled back undetectably.

| Then | Result |
|---|---|
| A salvaged an unrelated batch | The group served the older value by itself. A's put was filed as `truncated`, for a week. |
| `declare-lost` gave up A's unmounted disk, which returned later | The plan named no group, and the put was `truncated` too |

**Cause.** A truncation proves that an entry never committed only if the peering has seen the member's report, or a blocking set of trusted ones. Three paths ended the wait for a voter without either, and the member still took the truncation for that proof:
generation 0 for a renewed store, generation 0 by an operator's statement, and, found by reading, a damaged report that was newer than every intact log. That report did not count, but its voter was no longer awaited either.

**Fix.** A disk that is present reports, and one that was given up distrusts its truncations.

- A renewed store becomes the voter in place of its earlier generation, and reports as an untrusted one. If its copy is intact, the group adopts it.
- A damaged copy that is newer than all intact logs is awaited. `explain` names it, and `trust-disks` releases the group, which quarantines its writes.
- The monitors record the epoch in which a given-up, replaced or superseded store returns. That store reports the entries of earlier terms that it drops, as after an override.
- `declare-lost` lists the groups that wait for the disks that it gives up.

A learner is admitted without evidence that its primary's term is the newest. So it stays untrusted while it may inherit a vote.

| Rejected | Reason |
|---|---|
| `declare-lost` starts a lineage in each waiting group | It misses a `replacement` file, and a group that begins to wait after the command. It would also suspend the buckets' policies. |
| Mark the copies of a returning store as diverged, which needs no new field | Two disks that return after replacements could no longer vote, and their groups would need `declare-lost` |
| Adopt the entries of the damaged copy | A salvage turns them into records, without their requests |

**Cost.** Availability: after a power cut, a damaged copy that merely has an uncommitted entry more than the others now needs `trust-disks`. A returned store can report entries that never committed.
The ledger and the boot reply have a new field, from cluster version 4; below it the entries are still `truncated`. No request path changed.

**What remains.** Without a lineage, the delete of an absent key leaves no tombstone. `quarantine restore` then shows no conflict for a key that only the lost put had created.

**Tests.** `tests/promises/test_salvaged_holder.py`, `test_put_of_a_disk_that_returns_after_the_command_is_quarantined`, and `DamagedCopyTest.NewerCopyIsAwaitedBesideAnUntrustedVoter`.
`group_model.cc` now has salvages, given-up disks and the property `loss_unreported`, with a mutant for the unmounted disk and for each of these rules. The simulator salvages a voter beside a rollback; it gives up no disk that returns.

Its checks changed with that fault. A salvaged disk, and the predecessor of a store that has inherited a vote, count as holding what they held, like a rolled-back one: a rebuild ends at its source's applied position, and drops the later entries.
The keys of a group that the operator releases after the faults are exempt from linearizability, as are those released before.
One seed also had a feed report `loss` after damage had destroyed a store's term ends. That is the safe answer, so the check now allows it in those runs.
