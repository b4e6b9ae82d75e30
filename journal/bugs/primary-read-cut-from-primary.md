# A client with `ReadPolicy::kPrimary` could not read while it was cut off from a primary

**Found by** an independent model tester of the clients, as the remainder of [client-cut-from-primary.md](client-cut-from-primary.md).

**Cause.** Such a read asked only the primary, and the voters rightly keep a primary that answers them.

**Fix.** After 1 s it goes on as a read of the default policy, which two other voters can answer.

**Cost.** Each such read takes 1 s.

**Test.** `tests/cluster/test_primary_reads_cut_from_primary.py`.
