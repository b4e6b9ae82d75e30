# `rebuild-map` believed the proof file of a node's former machine

**Found by** a model developer, and in a second form by an independent model tester of the fixes for disk proofs. A write was on a destroyed node, and on one that had since returned to its former machine and disk. `rebuild-map` listed no group (P57).

**Cause.** A proof file counted unless some store had seen an epoch that the map lacks. But only the destroyed node may have seen the boot on the other machine, and a map that is fetched from a node has no boot counts.

**Fix.** Beside a named node, a proof file counts only if the map is the monitor's own, and that monitor has verified it against every witness. Only then are all boots known.

**A hole in that fix.** An independent model tester of that fix cut one monitor off during the boot, and destroyed the others. It had verified its map earlier, and listed no group.
Any monitor may have committed a boot, so all must now answer, and still have that map in memory (`tests/cluster/test_rebuild_by_stale_monitor.py`).

**Cost.** If a monitor is down or has restarted too, the command lists each group of the destroyed node in which another member has restarted, and needs a confirmation.
`RolledBackDiskTest` expected the shorter list after a restart of the monitors, which is this bug. It now expects that list from running monitors, and the longer one from restarted ones.

**Tests.** The two tests of a return to a former machine in `tests/cluster/test_rebuild_after_rollback.py`.
