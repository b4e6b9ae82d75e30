# Large puts timed out while the disks filled

**Found by** an independent model tester of the core. Without any fault, 1 to 7 of about 700 puts on three nodes of 25 MB ended with code 4 or 5 at their timeout, instead of code 6 after 4 s.

**Causes.** If only one voter had space for the blob, the primary answered "overloaded" to each attempt, or "payload missing" if the full voters denied it before its holder answered. Neither ends a put early.
And a staged put with a lost attempt, as after the move of a full primary, [was never settled](last-puts-of-a-fill-time-out.md): a primary could not tell that from a lost blob, for which it waits for no member.

**Fix.** The primary answers "no space" if a voter may hold the blob and no pair has credit for payloads. From cluster version 4 the client says why it abandons a staged put, and one that lacks space is settled like an inline put: only once every member has the refusal.
That now also holds for a late ordinary attempt that meets such a refusal.

**Not fixable: a lost attempt beside a down member.** The put may be the last entry of that member's log. That log is the same whether the put was acknowledged with a second voter, or refused later. If both other disks are then destroyed,
`declare-lost` must commit it in the first case, and code 6 forbids that in the second. So code 5 is the only true answer, and `test_put_with_a_lost_attempt_is_refused_beside_a_paused_primary` stays expected to fail.

**Cost.** One log entry for each settled put. A request has no more bytes unless it abandons.

**Tests.** `FullDiskBlobTest`, `UploadTest.GroupSettlesInterruptedWriteOnFullDisks` and `tests/promises/test_large_puts_while_disks_fill.py`.
