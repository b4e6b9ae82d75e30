
## Reads that do not wait for an uncommitted write

Two shortcuts of the model stopped being worst cases with these rules ([reads.md](reads.md)). A replica that knows every commit at once
gives newer answers than a real one, so it now answers both with and without its unsynced committed entries. And a primary that commits
as soon as a quorum has acknowledged is never overtaken by two replicas, so with `PENDING_READS` its commit is a separate step.

Both rules hold, with a change of primary and crashes, and with a change to a fourth node. The three new variants each have a
counterexample: answering from applied entries only, ignoring the other voter's durable index, and answering past an inherited entry.
The model also holds if a replica ignores inherited entries that it has not synced. The product returns them because of rolled-back disks,
which the model lacks.
