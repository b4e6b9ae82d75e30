# A returned store kept committed entries that its group lacked

**Found by** an independent model tester of the operator's tools.

**Symptom.** etcd and two voters were restored from a backup, and the third was declared lost. It then returned with its newer disk and became a voter of a clean group. It acknowledged later puts
without storing them, and served values from before the restore.

**Cause.** The group had kept its lineage, since two voters remained. Within a lineage a member took every position up to its commit index as matching, whatever the term, and acknowledged that index. The same
assumption was in peering, and in the catch-up, which copies only the records after that index.

**Fix** (`src/replication/log/divergence.h`). A log that does not end in the current term is checked against what it receives. One that has diverged counts as damaged, and is rebuilt.

| Path | Evidence |
|---|---|
| An append, or the best report of a peering | Another term at a committed index. Every sequence of entries that passes the commit index shows its term. |
| A catch-up | The last page lists the source's last request of each term, and the member's own last request must be among those or precede one in its term. It also reads the records after that request, since it may hold no-ops where the group has writes. |
| A reply | The primary counts no index of its own term from a log that ends in another. That also covers a member of 0244dab, until the group has passed its index. |

**A hole in that fix,** found by an independent model tester of it. A voter's log was a true prefix, but its unfinished catch-up had copied records of the lost history. Their higher indexes hid later puts, and spread to
other voters. The newest such record now counts as a committed position in all three checks, and a peering primary requires it in the adopted log. That costs one scan of the index for each group after a boot or a catch-up.
Two of that tester's leads are closed by reading, without a test: a diverged source that has run since before its lineage does not adopt it again, and a report's commit index commits no entry of a term after the end of its log.

| Rejected | Why |
|---|---|
| A new lineage whenever a voter is given up beside untrusted ones | It leaves the other routes open, such as a former store that returns, and puts intact groups on one copy |
| Give up the position, as behind the purge horizon | A voter that is the source of its lineage would adopt it again |
| Rebuild every learner that has a log | Each node that returns after its eviction would compare all its records |

**Cost.** A learner compares all its records if the source's list does not reach back to its last request: after 128 terms with writes, or if a node of 0244dab has dropped that request's result. No format or message changed.

**Three more holes.** An independent model tester of these checks reproduced three cases on real processes (`tests/cluster/test_undetected_divergence.py`). Each needs a restore of two voters without a lost epoch, and none needs a former store.

| Case | Cause | Result |
|---|---|---|
| 0244dab has dropped the results that precede the voter's last request | `VerifyHistory` accepts `kUnknown` for a voter | All 8 later puts gave way to lost values, in 3 of 3 runs. The route through 128 terms was not run. |
| The voter lost only no-ops | A voter's catch-up starts at its commit index | 3 of 8 later puts returned their older value, in 2 of 2 runs |
| A catch-up is interrupted on both sides of the restore | `FindCopiedRecord` returns only the newest record | The node keeps lost records without payloads, and `head` returns them, in 3 of 3 runs |

| Case | Fix |
|---|---|
| Dropped results | Before it takes the source's position, the voter reads all records from index 0. It has diverged if one contradicts its log, or if it still holds a record that the source did not list. |
| Only no-ops | A voter's catch-up also starts at its last request |
| Two catch-ups | The last page verifies the newest copied record of each term |

A voter installs nothing through its commit index, and gives up its position only on evidence. A first version of the full pass compared only terms. It missed the lost puts if the group had overwritten all its own
records at those indexes, which `test_voter_erases_lost_puts_if_later_ones_were_overwritten` shows. A temporary build made every voter with a log of an earlier term do the full pass, and aborted on any evidence: 20,000 seeds passed.
No independent tester has tried these three fixes.

**Their cost.** A voter whose last request precedes the source's list reads all records of the group, without payloads. That can be common during the upgrade from 0244dab under load. If that voter is the new primary, its group waits meanwhile.

**Limits, by reading; not tried on real processes.** A voter accepts a copied record that precedes the source's list. Appends and peering check only the newest copied record, and a catch-up at most 128 terms. The full pass
tracks the newest 1,024 unlisted records.

The model and the simulator have no fault that loses a committed entry within a lineage, so they show only that the checks do no harm.

**Tests.** `tests/cluster/test_declared_node_ahead_of_group.py`, `tests/cluster/test_restore_beside_unfinished_catch_up.py`, and `src/replication/log/divergence_test.cc` for each role and gap.

## What the voter's comparison costs during the upgrade

An independent model tester of that fix measured it on one group, on a loaded machine. With a million keys and one missed put, an upgraded node was clean after 14.6 s instead of 0.5 s.
Its disk does not count meanwhile, so a failure of the primary in that time stopped the group in 2 of 3 runs. The fix stays, since acknowledged puts were lost without it; no cheaper proof was built.
`tests/cluster/test_catch_up_from_old_source.py` is expected to fail.
