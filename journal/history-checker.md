# Checking linearizability on hot keys

All times are from a loaded machine.

## Problem

A skewed benchmark puts millions of operations on one key, and during a stall thousands of them overlap. The usual search
over orders of operations is exponential in that overlap. With unique values, puts and reads alone have a known
polynomial test, but "absent" is not unique: any delete can explain a not-found. Conditional writes add reads of "present"
and "anything but v".

## Options

- Use the versions that the servers return as the order. Rejected: the checker should not depend on the numbers under test.
- Treat a delete as a put of a unique value and guess which one each not-found saw. Rejected: it is not exact.
- Chosen: remove the reads first, and search only over writes, with reductions that leave no choice in the common case.

A read of value v only lowers the deadline of v's put and raises the time until which v must stay. Successful conditional
writes join their puts into chains. Reads of a predicate become a suffix minimum: "if the key was last absent at t, it must
be absent again by D". The search executes a write only when a deadline forces one, and any unconditional write can hide
the puts that are ready, so they need no decision.

## Wrong guesses, all found by comparison with a brute-force search

1. "A hidden put can be forgotten." It is also a resource: a delete needs a put before it. With its deadline ignored, it
   expired before the search looked. This false alarm showed within the first few hundred random histories. Now its
   deadline is a decision point whose first choice is to hide it.
2. "Running a hidden put over another value is useless." It can hide a conditional chain that became ready later. 3 of 15
   runs of 200,000 histories showed it; the default seed did not. After the fix, 60 runs (12 million histories) agreed.

## Results

One key with 2,000,000 puts and reads and about 5,000 in flight: generating it, accepting it, and rejecting it with one
stale read took 2.0 s together, on one thread.

Valid histories with dense deletes or conditional writes were all accepted. Refuting one can exhaust the search: 100,000
such operations with one stale read took 3.6 to 10.5 s at a limit of 4 million steps. The limit is now 1 million plus 16
for each write. After it, the checker tests the puts and reads alone, which always decides and found the stale read in each
case. What remains undecided is a wrong not-found or condition result among very many concurrent deletes; it is reported as
a failure, never as a pass.
