# `trust-disks` succeeds while two restarted voters of 0244dab still wait

**Found by** an independent model tester of the monitors. The upgraded monitors and two of three old nodes restarted. `trust-disks` exited with 0,
but all 16 groups stayed unavailable until the third node returned. Nothing was lost.

**Probable cause.** Release 0244dab has a wait of its own, which its primaries do not report. The command counts unavailable groups only before it ends the holds.

**Open.** No fix has been tried.

**Test.** `test_trust_disks_releases_a_group_with_two_restarted_voters` in `tests/cluster/test_holds_of_old_nodes.py`, expected to fail.
It kills node 0 after that node has recorded the absent node as its partner (rule A6 of 0244dab). A first version did not wait for the record, and passed.
