# `trust-disks` failed on a slow network

**Found by** an independent model tester of the takeover fixes.

| One-way delay | Effect | Cause | State |
|---|---|---|---|
| 60 ms | It released the groups, and then reported a failure | It gave fresh reports 1 s, which their round trips exceeded | It gives them 5 s |
| 100 ms | It releases nothing | The monitors give their probe of etcd 500 ms | The timeout grows by twice the duration of the last successful probe, and by 3 s at most |

A longer fixed timeout would delay `status` in every outage of etcd. The fix exposed that `cluster start` gave each health query 1 s: at this delay it had only ever received the early reply that reports etcd as unavailable. It now waits 3 s.

**Test.** `tests/promises/test_trust_on_slow_network.py`.
