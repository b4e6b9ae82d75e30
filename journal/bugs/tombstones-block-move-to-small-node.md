# Tombstones keep a group off a node on which it fits (open)

**Found by** the gate, after [moves began to check the space](recovery-fills-small-rack.md). A group stayed degraded, although its stand-in of 10 MB held all its records in 2 MB.

**Cause.** The monitors take a group's size from its primary, which counts 9 MB of tombstones here. A node that is short of space omits those. Whether the move starts depends on whether that count has arrived.

**Not fixed.** Letting every stand-in become a target would bring back the bug that the check has fixed, since a stand-in has yet to copy the payloads. The monitors would need the bytes that it lacks.

**Test.** `test_past_member_catches_up_from_the_small_node[new]` is expected to fail now and then. Its case with the monitors of release 0.2.0 must pass, and runs the same steps on the new nodes.
