# One full voter stopped the puts of two healthy ones

**Found by** an independent model tester who compared releases. Beside one node of 10 MB, puts gave code 6, and succeeded again once that node was stopped. Release 0.2.0 took them.

**Cause.** [Credits](../space-credits.md) made a put need space for its record on each full voter, so that the voter stayed a replica. A new primary also waited 3 s for such a voter.

**Fix.** A put needs credit from two voters only. The full one stays a replica by evicting payloads (rule K): it asks both other targets, which read and sync their copies, and then moves those payloads to its missing set.
If the records still do not fit, it falls behind and catches up later, as it did after an absence.

| Choice | Reason |
|---|---|
| The holders exclude each other; the primary authorizes nothing | A node that awaits confirmations gives none, so the eviction that starts last has two holders. An authorization would need the same reads, and a rule for each change of term. |
| The holders are the other targets, under one map version | `spec/eviction.pml` finds a single remaining copy without either clause: two nodes rely on a member that is then released |
| The request names keys and positions, not a range of indexes | A holder that skipped a record, is log-only or has a newer version then confirms nothing, without a case of its own |
| A full holder refuses | The group takes no puts then, so an eviction would only cost a copy |
| A flag on the journal's "set a record" | An erase followed by an install could lose the record in a crash. A salvage needs no change. |
| The primary drops a voter that stays behind, as it does a dead one | Written, and removed: the monitors still change the voters of no settled row, which [has caused a loop of epochs](stuck-voter-causes-epoch-loop.md) |

**Follow-up.** A voter that fell behind without a restart stayed eligible for ballots. Beside a primary with a hung disk, its offer then started a term that could commit nothing, and listings failed.
`test_reads_continue_after_a_pause_of_the_hung_primary` showed that. Such a voter now asks the monitors instead of offering.

**What remains.** A voter whose records do not fit was no replica, which [a later fix](voter-without-space-forms-no-pair.md) has ended.
Payloads of up to three times their record are not evicted, and nothing is below cluster version 4.

**Cost.** An evicted object has two copies, as beside a dead disk. Each evicted byte is read once on both other targets. Space that an eviction frees beyond half of the reserve goes to new payloads, so a full node under load keeps evicting at up to its rate of puts.
A put does less work than before, and each poll of a node tests two empty containers more.

**Tests.** `tests/promises/test_puts_beside_one_full_disk.py`, `test_new_term_beside_full_voter.py` and `test_full_voter.py`; `EvictionTest`, `EvictedBlobTest` and `EvictedInlinePayloadTest`; six planted bugs; the simulator's check that each committed payload is on two disks.
