# An index server listed keys of an earlier cluster

**Found by** an independent model tester of the clients and connectors.

**Symptom.** A cluster with two slices was set up again with its `cluster_id` and another `group_count`. `ls` and the exact `usage` showed 28 absent keys.

**Cause.** `IndexWriter::AssignRanges` removed a stored cursor that only partly overlaps the slice, and made only the slice's part of its range stale.

**Fix.** The parts outside the slice get reset cursors too, so every row stays under some cursor, and the sweep deletes them. Within the slice, rule F6 notices the other history.

**Cost.** None: only that start does more.

**Tests.** `IndexWriterTest.SweepsTheRowsOfCursorsThatReachPastBothEndsOfTheSlice`, `test_rows_of_a_former_cluster_with_other_groups_are_not_listed`.
