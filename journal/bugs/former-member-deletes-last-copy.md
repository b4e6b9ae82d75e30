# A former member deleted the last copy of a group

**Found by** an independent model tester of untried leads. A node returned, or was restored from a backup, after its groups had moved and their new voters were destroyed. It deleted them at its start,
and `declare-lost` restarted them empty.

**Cause.** A row that omits a node was taken as proof that other copies exist. It only says that they once did. `declare-lost` asked only the nodes in the row.

**Fix.** The node keeps the group until the primary confirms complete voters, after a round trip to one of them (`src/replication/membership/copy_release.h`). `declare-lost` asks every running node, and restarts no group
without a voter's copy while an unnamed node is down. `safe-to-destroy` and `remove` fail while any group is unavailable, since the monitors do not know who keeps a former copy.

Judging by the map alone was rejected: destroyed voters stay up in it until they are marked down.

**Cost.** Two new messages. A former copy takes space until its group is complete, and during an upgrade until its primary is upgraded.

**Tests.** `tests/promises/test_former_members.py` and `CopyReleaseTest`.
