# `declare-lost` applied a put that had ended with code 6

**Found by** reading the [settlement of interrupted puts](last-puts-of-a-fill-time-out.md), and reproduced on real processes by a model developer.

**Cause.** The former primary is down, and has the put in its tail. The new one withholds the refusal until all members hold it, except in two cases:

- The former primary has been drained and released meanwhile, so it is no member.
- The new primary runs 0244dab, and has space again. It answers once two voters hold the refusal.

The voters are then destroyed, and `declare-lost` commits that tail.

**Fix.** The client records the members of each row under which it sends an attempt, from the first one that may have had an effect. It requests the refusal of an inline put, and reports it as "not applied",
only if the row still names all of them and the primary is upgraded. Otherwise the put goes on waiting for space.

**Rejected.** Dropping the tail of a former member in `declare-lost`: it may hold acknowledged writes.

**Cost.** Such a put ends with code 5 at its timeout if no space is freed, also if the member that left never held it.

**Limit.** By reading, the client misses a member that joins, receives the entry and leaves again between two of its attempts.

**Tests.** `tests/promises/test_settled_put_after_declare_lost.py`, `WriteTest.RefusalIsNotFinalOnceAMemberHasLeft` and `WriteTest.PrimaryOfTheOldReleaseSettlesNoInlinePut`.

**A former store.** An independent model tester of the client's check found that it compared node IDs, so a store on an empty directory passed for the holder of the attempt. It now compares generations too,
and such a put ends with code 5 (`tests/promises/test_settled_put_on_former_store.py`).
