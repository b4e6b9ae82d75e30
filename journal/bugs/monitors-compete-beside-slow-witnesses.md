# Beside slow witnesses, all monitors led and preempted each other

**Found by** `test_witness_faults.py` with syncs of 2.5 s. An epoch took 10 to 20 s, and commands timed out.

**Cause.** A standby leads after 1.5 s of stalled work, in case the leader is cut off from the nodes. That is less than one slow phase.

**Fix.** A proposer whose votes are late queries those witnesses, which answer without a sync. While the answering ones would be a quorum, its beacons say so, and no standby starts to lead. That ends after 10 s, since no monitor knows whether a sync will finish,
and another may reach other witnesses. A longer fixed timeout would have delayed every takeover from a leader that is cut off.

**Cost.** One small message in each 200 ms to each late witness. It needs cluster version 4.

**Test.** `test_restart_of_the_monitors_beside_slow_witnesses`.
