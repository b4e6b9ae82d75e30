# A client's slow clock shortens the retention of results

**Found by** an independent model tester of the result table. Beside a client whose clock was 15 s behind, a group with over 16,384 writes in 10 s dropped recent results, and another client's retry ended with code 5. No write was applied twice.

**Cause.** `ResultTable::ExtendCount` took one client's timestamp for the age of all earlier results. It also took the newest result's timestamp for the present, so a clock that was 15 s ahead had the same effect.

**Fix.** It compares the horizon that a trim would leave, which is the highest timestamp up to that result, with the earlier of the newest timestamp and the node's clock.

**Cost.** 8 bytes of memory for each result. Beside a clock that is ahead, or on a node whose clock is behind, a busy group keeps more results, up to the same limit of 131,072.

**Test.** `tests/promises/test_results_beside_slow_clock.py`.
