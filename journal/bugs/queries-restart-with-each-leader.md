# A query started again with each change of the lead

**Found by** repeating the gate under load, in `test_declare_lost_fails_if_a_named_node_answers[slow_network]`.

**Symptom.** `status` failed after 10 s with `no monitor answers`, while all monitors and etcd ran.

**Cause.** A monitor that defers a verdict on a node offers the lead to the others. At a delay of 150 ms the leader did so three times in 4 s, twice for under 250 ms. Each time it dropped its waiting queries.
A query needs a round of the probe of etcd that starts after its arrival, which took over 3 s beside a commit.

**Fix.** A monitor that stands by keeps its waiting queries until they expire, a second after their last repetition, and answers them only if it leads again. Attempts at changes are still refused at once.

**Test.** `AdminTest.AQueryOutlastsAShortLossOfTheLead`.
