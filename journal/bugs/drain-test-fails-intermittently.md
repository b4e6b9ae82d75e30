# The test of a blocked drain failed now and then

**Found by** a full test run. `test_monitors_commit_few_epochs_while_a_target_is_down` once failed in `wait-clean` with "5 of 6 nodes up", after the paused node of 0244dab had been resumed. No log was kept.

**Tried.** About 240 runs, some with 12 clusters on 2 cores, and over 370 further cycles of pause, drain and resume with pauses of 0.5 to 22 s. None failed in that way, and no cause was found by reading.
The bug may still exist. A failed test of a `Deployment` now prints the exit codes and the ends of the logs of its processes.

**Another failure.** With 12 clusters on 2 cores, the test counted hundreds of millions of epochs in 7 runs. It subtracted two epochs, and a new leading monitor skips many.
It now counts the epochs that the monitors log, with the same limit.

**Open.** Under that load, which stalled monitors for seconds, 2 runs counted 10 and 11 epochs, and in 3 `drain` failed because etcd was too slow.
