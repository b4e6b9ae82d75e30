# The alert for nearly full disks outlived its remedies

**Found by** an independent model tester who followed the manual as a new user. Disks that were 86% full stayed so after the nodes were doubled, or 40% of the objects deleted.

**Cause.** The rule counted garbage as used, and the store collects it only once it exceeds the live bytes or space is short.

**Fix.** `kaskade_store_garbage_bytes` is a metric, and the alert and the dashboard count it as free. Collecting earlier would have cost write amplification for no space that anything needs.

**Cost.** None. `df` still shows the garbage.

**Test.** `tests/install/test_nearly_full_alert.py`.
