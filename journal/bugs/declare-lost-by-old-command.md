# `declare-lost` of 0244dab erased the intact copy of an upgraded group

**Found by** an independent model tester of the operator's tools, in 5 of 5 runs. In an upgraded cluster one disk was replaced, one was damaged and the third was intact.
`declare-lost`, run with the program of 0244dab, restarted the group from the damaged copy. The intact node then erased acknowledged objects.

**Cause.** The command ranks the surviving copies, and the monitor accepts its order. An upgraded node reports a salvaged copy with `kDamagedLineage`, 2^64-2, which the old
command takes for the newest lineage. It also lacks every other check that the command has gained since.

**Failed attempt.** The monitor refused a plan without `lacks_history`, which only the old command sends. The same tester then showed that the old command sends no plan if it misses a
loss: it printed "0 groups", and gave up the node with a group's last payloads. By reading, it also found that the old `rebuild-map` confirms `abandoned_maps` without printing them.

**Fix.** The monitor notes the caller's release, which the handshake shows, when the request arrives. It refuses every `declare-lost` of 0244dab, and a `rebuild-map` of 0244dab that would abandon a history.

**Cost.** An operator needs the new program for these commands once an upgraded monitor leads.

**Tests.** `tests/promises/test_declare_lost_by_old_command.py`, and `test_rebuild_map_of_the_old_release_abandons_no_history` in `tests/cluster/test_map_history.py`.
