# `ok-to-stop` counted a hung voter of an idle group

**Found by** an independent model tester of the operator's tools. `status` had listed the node as slow for 3 s. After the approved stop of another node, puts to their common groups timed out.

**Cause.** The command asked only whether each copy is [complete](hung-disk-counts-as-complete.md), and without a write a hung disk does not fall behind.

**Fix.** It counts no voter whose latest status says that its disk is slow.

**Cost.** A stop waits until a neighbour's disk has had no slow sync for 10 s.

**Test.** `test_ok_to_stop_does_not_count_a_hung_disk_in_an_idle_group`.
