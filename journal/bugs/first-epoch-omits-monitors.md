# The first epoch could omit running monitors

**Found by** one run of the gate. A new cluster was clean, and lost its leading monitor and one witness 200 ms later. The two other witnesses then formed no quorum.

**Cause,** by the logs and the code. The leader committed the first epoch 20 ms after it had loaded, probably before the other monitors had answered it. A monitor that the map does not name cannot use a certain quorum, and the next epoch was up to 500 ms away.

**Fix.** For the first 600 ms of a monitor, a first epoch waits until all monitors answer. That timer stands for a state that it cannot know: whether a silent monitor runs. It is also the whole cost.

**Test.** `test_restore_from_before_the_compactions_of_etcd_and_the_witness_files`, which met the race only rarely.
