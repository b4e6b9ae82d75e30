# Making the Spin model small enough for CI

## Problem

The model must cover peering, voter change and both read paths with crashes, and finish in about a minute. The first version had
8.7 million states (36 s) for 3 nodes, one appointment, one voter change, one write and no reads. With reads, a second appointment or a
fourth node it did not finish in 80 s.

## Representation

There are no channels. A term's log, its acknowledgements and its marks only grow, so "any message, at any later time, any number of
times" is the same as reading any older value of them. A log is one byte, its last (term, index). There is no commit index: a member
may treat as committed whatever is. Each of these only adds behaviours.

## Reductions

Applied together, so their separate gains are not known: resetting variables that no later step reads, breaking the symmetry of the two
replicas, and dropping the crash counter (which also makes crashes unbounded). They took the configuration above from 8.7 to 2.5 million
states, although a step that delivers a mark without entries was added at the same time. Reads that can be neither stale nor the first to
reveal an entry are dropped at their first reply; with both read paths the configuration has 12.4 million states, and is in `--long`.

Four nodes with every voter change, crashes of every node and reads did not finish in 2 minutes. Nor did 4 nodes with an appointment, a
change and a write. CI fixes the new voter set and the crashing nodes there.

## Findings

No counterexample to the protocol, and one for each of 17 variants without a clause.

- The pair read in which the primary answers after its commit and a second voter only confirms the row holds.
- A primary read holds without waiting for the term's no-op, provided that the key's entry is known to be committed.
- Wrong guess: that reporting only durable entries would break safety. It does not here (833,230 states), because a member never
  acknowledges to a term that it has left. The variant was removed.
- Wrong guess: that any change to a fourth node shows the need for equal row versions. {A, B, C} to {A, D} does not, since only the
  primary is in both sets. {A, B, C} to {A, B, D} does.

## Reads that do not wait for an uncommitted write

Two shortcuts of the model stopped being worst cases with these rules ([reads.md](reads.md)). A replica that knows every commit at once
gives newer answers than a real one, so it now answers both with and without its unsynced committed entries. And a primary that commits
as soon as a quorum has acknowledged is never overtaken by two replicas, so with `PENDING_READS` its commit is a separate step.

Both rules hold, with a change of primary and crashes, and with a change to a fourth node. The three new variants each have a
counterexample: answering from applied entries only, ignoring the other voter's durable index, and answering past an inherited entry.
The model also holds if a replica ignores inherited entries that it has not synced. The product returns them because of rolled-back disks,
which the model lacks.

## Takeovers and trust

**Problem.** The product differs from the first design of rules T and O in ways that each touch safety. A member asks for its admission, and the
evidence comes from separate requests, which an admitted follower answers before it has accepted any append. A member that was admitted once needs, in a later term,
only to be durable through an entry of that term. Only followers offer. A graceful stop's proof is a record on the disk, and no epoch.

| Option | Result |
|---|---|
| Add ballots to `group.pml` | Not built. Its terms are consecutive and its logs are (term, index) in one byte, so ballots need another representation. It has 2.5 million states without maps for each node, offers or trust. |
| **A second model, with coarser rules W, P and R** | 24,000 to 2.1 million states for each configuration of CI |

Entries are numbered as they are created, and each has the bit mask of its log, so "is a prefix of" is one bit test. Three things keep the search small:

- Confirmations, admissions and the end of a catch-up only permit more. They happen after every step in which they can, and so add no interleavings.
- Reads are an invariant of each state and not a process. That is enough for the row version and for both weak forms of "caught up", which fail within 400 states.
- A map advances only to epochs that change a node, and masks fix who offers, wins, restarts and is appointed. With only the offering and restarting node fixed, trap 2
  was not found in 2 million states; now it takes 289,000.

A restart of either follower with two down marks, and two offers of any voters with a rollback, were stopped at 5 and 6 million states. `--long` has narrower forms.

**Findings.** No counterexample to the rules as the product has them, and one for each of 22 variants. Two checks that the results mean what they say: trap 2 holds without an
appointment, so its counterexample is not trap 1 again; and an added assertion showed that a rolled-back member does become trusted in a later term than that of its admission.

- Wrong guess: that one offer shows why the admitting primary must know of the boot. It holds (98,306 states), because the only ballot that the clause then prevents is the primary's own,
  and its log has every entry. It fails with two.
- The commit of inherited entries before the no-op can lose an entry only after three changes of primary. So its configurations assert that every log of a later term
  holds what is committed, which both of its variants violate after two.
- A restarted voter must not confirm before its own admission. Otherwise the winner and the offerer both restart and admit each other.

**What no model showed.** Both models have one history of the map and messages that always carry a row. Reading the code against them, and the simulator, found these:

| Defect | Cause | Fix |
|---|---|---|
| After a restore of etcd, an acknowledged write could be lost | Admission compared epochs. A voter that is cut off from the monitors can hold a lost epoch above a later boot. It confirmed that boot, and still accepted the earlier incarnation's offer. | A voter confirms only the boot or the down mark that its map shows |
| A winner that was more than 256 KiB behind waited 50 ms, or until a monitor answered | Its request for the rest lacked the ballot's row, so the offerer dropped it | That request carries the row |
| Held groups could stop the ratification of all others | They used up the limit of each epoch, and were then discarded | They are skipped |
| A put was acknowledged with one copy of its blob (1 of 20,000 seeds) | A voter whose connection had just closed counted as one of the old release, which confirms only the entry. The simulator had every peer's release known at all times. | Only a voter that is known to be old counts so |
| Peering never ended (1 of 20,000 seeds) | A voter reported, and restarted with a damaged copy. The primary kept the first report, and asked for its completion for ever. | The later report removes it |

## A restored etcd, and the fence

A restore to any earlier epoch, with each member's mark as a number and its claim as a step, passed 6 million states in every configuration, and no variant failed by then. Losing exactly the first appointment,
with one bit for the mark and claims made as soon as possible, leaves 0.4 million. As for inherited entries, asserting that every log of a later term holds what is committed saves the second appointment.

The model refuted my first rule for terms without ballots, which only held a restarted voter's group until all voters had reported. The primary of the lost term can report first, and learn of that term
afterwards from the voter that then forgets it. The boot now also starts a term. Two variants found nothing and were removed: with lost epochs below the new ones and no voter change, neither the hold nor the
check of skipped rows is needed. The unit tests and the simulator cover those.

The simulator's old release is the current code without the new message types, takeovers and proofs. Linking the released code into the same program would check more,
but needs two copies of every symbol; the cluster tests run that program instead.
