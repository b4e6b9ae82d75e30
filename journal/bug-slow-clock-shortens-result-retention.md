# A client's slow clock shortens the retention of results

**Found by** an independent model tester of the result table. Beside a client whose clock was 15 s behind, a group with over 16,384 writes in 10 s dropped recent results, and another client's retry ended with code 5. No write was applied twice.

**Cause.** `ResultTable::ExtendCount` takes one client's timestamp for the age of all earlier results.

**Open.** No fix has been tried.

**Test.** `tests/promises/test_results_beside_slow_clock.py` is expected to fail.
