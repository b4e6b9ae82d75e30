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
