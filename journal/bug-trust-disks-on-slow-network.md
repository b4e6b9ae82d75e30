# `trust-disks` failed on a slow network

**Found by** an independent model tester of the takeover fixes.

| One-way delay | Effect | Cause | State |
|---|---|---|---|
| 60 ms | It released the groups, and then reported a failure | It gave fresh reports 1 s, which their round trips exceeded | It gives them 5 s |
| 100 ms | It releases nothing | The monitors give their probe of etcd 500 ms | Open |

**Test.** `tests/promises/test_trust_on_slow_network.py`.
