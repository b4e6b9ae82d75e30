# One monitor of 0244dab let an old primary count a rolled-back disk

**Found by** an independent model tester of the latest fixes, who upgraded a node before the last monitor. A get returned an older value, also after the holder of the acknowledged one had returned (P1, P2).

**Cause.** An untrusted voter [withholds its report from an old primary](old-primary-counts-untrusted-voter.md), and asks for the term. It made an exception beside any old monitor, since those ignore that request.

**Fix.** The exception is gone. Limiting it to an old leading monitor would have kept the loss for that case.
The simulator then showed that the request also reached old monitors, which close the connection on it. Before the jump to ballots it goes only to upgraded ones.

**Cost.** If nodes are upgraded before the monitors, a group whose old primary needs an untrusted voter waits until that primary is upgraded, or an upgraded monitor leads.
An independent model tester showed that after a power cut, with all nodes up. The fix stays, since the old bug lost writes. `tests/promises/test_power_loss_beside_old_monitors.py` is expected to fail.

**Test.** `test_an_old_primary_with_a_later_entry_waits_for_the_holder_of_a_write[old]` in `tests/cluster/test_rebuild_after_rollback.py`. It now also waits until TCP has discarded the killed nodes' messages, which often hid the loss.
