# `declare-lost` of 0244dab erased the intact copy of an upgraded group

**Found by** an independent model tester of the operator's tools, in 5 of 5 runs. In an upgraded cluster one disk was replaced, one was damaged and the third was intact.
`declare-lost`, run with the program of 0244dab, restarted the group from the damaged copy. The intact node then erased acknowledged objects.

**Cause.** The command ranks the surviving copies, and the monitor accepts its order. An upgraded node reports a salvaged copy with `kDamagedLineage`, 2^64-2, which the old
command takes for the newest lineage. It also lacks every other check that the command has gained since.

**Fix.** An upgraded monitor refuses a plan without `lacks_history`, which only the old command sends, and says to upgrade the program.

**Cost.** An operator needs the new program to restart a group once an upgraded monitor leads.

**Test.** `tests/promises/test_declare_lost_by_old_command.py`.
