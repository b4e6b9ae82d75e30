# A start that ended before its registration voided the proof of an intact disk

**Found by** two independent model testers, of the core and of the operator's tools. After a graceful stop, one start failed on an address in use, or was stopped while no monitor ran. The next start had no proof, so its groups waited for an absent voter.

**Cause.** Each open of the store raised the boot count on disk, and a proof holds only for the next count.

**Fix.** The node makes the new count durable once a monitor has checked its address, before its first `BootRequest`. A salvage or a mutation does so earlier. A start that has done none of these has changed no record and told nobody its count,
so it equals no start. Without the rule for mutations, repeated starts could raise the sequence of a rolled-back store to that in its proof file.

**Rejected.** Accepting a proof for later counts, or renewing it in an unregistered start. A restored copy with an old stop record would then pass the monitors' check by starting twice.

**Cost.** One more write of the identity at each start, with three syncs.

**Open.** A start that reaches a monitor, and ends before its registration, still voids the proof. The monitors may have seen its count, and would take a repeated one for a rollback.

**Tests.** `tests/promises/test_proof_after_aborted_start.py`, whose last case is expected to fail, and `OpenTest.RepeatsAnUncountedBootOnlyWithoutAMutation`.
