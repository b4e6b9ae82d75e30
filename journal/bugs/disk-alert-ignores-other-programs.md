# `KaskadeDiskNearlyFull` ignored other programs' data

**Found by** an independent model tester of the operator's tools.

**Symptom.** No alert fired for a small store on a file system that another program had filled to over 80%.

**Cause.** The rule took the store's used and available bytes for the size of the disk.

**Fix.** Nodes export `kaskade_store_capacity_bytes`, and the rule compares the available bytes with it. No other rule computes a share of the disk.

**Cost.** One more metric. The new rule does not cover a node of 0244dab.

**Test.** `test_disk_alert_counts_the_data_of_other_programs` in `tests/install/test_monitoring.py`.
