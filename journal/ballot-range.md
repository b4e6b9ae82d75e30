# The range of ballots

## Problem

A ballot is the low part of a term, and epochs were multiples of 1,024, so a term had 1,022 ballots. Only a monitor's appointment starts a new range. With the
monitors killed and the primary paused for 0.1 s again and again, a group of 34df209 used them up in 12 minutes (1.4 a second), and then survived no failure. Under load, false
takeovers alone used 70 in 210 s. An epoch now also needs a quorum of witnesses, so periods without epochs are a little more likely. The goal is a week.

The highest rate follows from the trigger: a third voter acts against one primary a second once its burst of 16 is spent, and an offer advances by 1 to 3. That is 3 ballots a second,
or 1.8 million a week.

## Options

| Option | Ballots of a term | Cost | Verdict |
|---|---|---|---|
| Stride 2^22 in a new range of epochs | 4.2 million: 16 days at 3 a second, 34 at the measured rate | 12 bits of the epoch count | Chosen |
| Stride 2^24 | 16.8 million | Leaves 2^36.8 epochs: 37 years at 100 a second | The trigger cannot use them |
| Stride 2^20 | 1.0 million | | 4 days at 3 a second |
| A ballot apart from the term | Unlimited | A position has three numbers. It is the public `kaskade_version`, and is in every record, index entry and message. | Breaks the C ABI and all formats |
| A term counter for each group, unrelated to epochs | Any | Rules B, O and E compare terms with incarnations and with skipped epochs | Replaces three safety rules |
| Wait longer before each takeover | 1,022 | A week allows one takeover in 15 minutes | A real failure waits too |
| Ballots continue into the numbers of later epochs | Any | A monitor that the group cannot reach may commit those epochs | Two primaries in one term (`DROP_BALLOT_LIMIT`) |

Only the first and the last were built, the last as a variant of the model; the others are computed.

## The chosen numbering

The stride is a function of the number alone, as it already was at 2^48. So no format changes, nothing asks for the cluster version, and old log entries keep their meaning.

- **Start.** Long skips of 34df209 approach 2^61, and only short ones pass it. The wide range starts at 9 × 2^58, which takes another 500,000 of those. It ends at 2^62, the limit that all programs
  validate, and holds 2^38.8 epochs.
- **Skips.** A new leader skipped 2^20 to 2^30 epochs. With the wide stride that would use up the range in 900 changes of leader. Skips now cover the same *numbers* as before, 2^8 to 2^18 wide epochs,
  so the range lasts for 3.7 million of them, less those of long skips. `EpochSkipTest` runs a century of 10 epochs a second, an hourly change of leader and a daily restart of all monitors.
- **What is lost.** A leader that may continue a fork draws from 2^31 epochs, not 2^44. It comes within 16 epochs of a given term of the other history with a probability of 2 × 10^-8, not 10^-12. That
  grows by half with every 100 such starts, up to 10^-4. It was the only defence against an undetected restore; now it matters only after the witnesses have failed too.
- **Upgrade.** A group's term stays narrow until its next appointment, which the monitors make right after the jump. A wide row version does not widen it.

**Clients of 34df209** split a number at 1,024, so above ballot 1,023 they take a ballot's row for that of a newer epoch. They only compare rows and echo versions: the row with the higher ballot still wins, a node
sends its row whenever the client's version differs, and a pair read still needs equal versions. A stuck request asks a monitor for that supposed epoch and gets a snapshot. Servers of 34df209 compute
owners from the ballot, so the jump waits until they are refused.

**Other state that grows with terms.** Each term adds one no-op, which is trimmed like any entry. Term ends are limited to 128 a group, and a member that is further behind compares records instead.

## Checks

`spec/takeover.pml` has both strides, with 2 ballots in a narrow term. Four configurations that exhaust a term or cross the jump hold, and `DROP_BALLOT_LIMIT` has a counterexample. I expected
another from taking the limit from the row version's stride, and got none: a row with a wide version has its group's last narrow term, so the numbers above it are unused. The code takes it from the term all the same,
since a ballot past the stride would read as ballot 0.

`GroupOptions::ballot_increment` makes each offer advance by up to 2^22, which rule T permits. The simulator draws it in 30% of its runs, and so reaches wide ballots and the end of a term.
Of 30,000 seeds, 4,999 offered a ballot above 1,023 and 71 ran out of ballots; none failed.

On real processes, the pauses that stopped 34df209 reached ballot 1,023 after 671 s, and the group then survived the loss of its primary. `tests/cluster/test_ballot_range.py` passes ballot 1.8 million in
six failovers, with this client library and with that of 34df209.
