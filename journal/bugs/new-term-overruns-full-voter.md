# A new term let puts overrun a full voter

**Found by** the gate: in the setup of `test_one_failure_beside_a_smaller_disk[False-follower]`, 6,000 puts passed a voter of 10 MB without one refusal.
It failed in 6 of 78 repetitions at load averages of 170 to 290. A log line for each credit check hid it (0 of 36); a line for each change of state did not.

**Two causes.** Rule K exempts a voter that is behind, and a voter got there in two ways without having been down.

| Cause | In the trace | Change |
|---|---|---|
| A false takeover. The new primary took the voter for behind until it had acknowledged the term's no-op. | The voter lacked 3 entries, and 700 puts were admitted in 0.3 s. In another run 16 were admitted without any credit, and the last 3 never fitted. | Fixed. At the start of a term, puts that exceed a full voter's credit wait until it has that no-op, or for 3 s. |
| The voter had not reported itself full yet, since it waited for a checkpoint to count its garbage. Such a voter stops no put, [by design](../space-credits.md#credits). | 300 puts in 50 ms, against a credit for 30 | None. The slack is an eighth of the reserve: 128 KiB on this disk, and over 1 GB on a full one of 1 TB. |

**The cost.** Beside a full voter that really is far behind, and that no other node can replace, each new term delays puts for 3 s. Refusing them would report a lack of space that ends by itself.
Deciding at once needs the cost of the entries that the voter lacks, which the new primary may no longer have.
`tests/promises/test_new_term_beside_full_voter.py` is expected to fail: in the new term a delete commits, a put with a timeout of 1 s does not, and the next put does.
It did so in 15 of 16 runs. The put starts about 2 s after the pause of the old primary, so the other run probably missed the 3 s.

**Tests.** `CreditTest.NewPrimaryWaitsForTheFirstReplyOfASmallVoter` has the first cause. For the second, the setups now put 16 keys at a time and wait until the voter has them, which also asserts that it ends with every record.
64 of 64 repetitions passed. So no test of real processes floods a small voter and expects a refusal any more.

`test_reads_continue_after_a_pause_of_the_hung_primary` had the same setup. It also waited for the first primary to return after a false takeover, which takes 60 s or more. It now hangs whichever node leads.
