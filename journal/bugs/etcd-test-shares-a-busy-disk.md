# The test of a frozen etcd member failed once

**Found by** CI, beside several builds and fault tests on the same disk. In `EtcdLogTest.CommitsWhileAnyOneMemberIsFrozen`, all 13 attempts of one commit timed out, after 5.3 s in total.

**Probable cause.** The three members synced to that disk, and a stalled sync stops them all. This is not proved: the members' logs are gone, and over 1,500 repetitions under CPU load, half of them in tmpfs,
had no commit over 1.4 s. Beside a write of 6 GB, the longest of 96 commits took 1.4 s on the disk and 0.9 s in tmpfs.

**Fix.** The members keep their data in tmpfs, as in the cluster tests. The test's faults and timeouts are unchanged.
