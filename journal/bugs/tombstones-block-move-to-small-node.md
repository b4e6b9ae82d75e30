# Tombstones kept a group off a node on which it fits

**Found by** the gate, after [moves began to check the space](recovery-fills-small-rack.md). A group stayed degraded, although its stand-in of 10 MB held all its records in 2 MB.

**Cause.** The monitors add to each group's count its share of what the disks hold beyond the counts, which is mostly the index. Here that was the tombstones, which a node that is short of space omits or has purged.

**Fix.** From cluster version 4 a primary also counts the bytes of its tombstones, and the monitors leave those out.

| Rejected | Reason |
|---|---|
| Letting every stand-in become a target | It has yet to copy the payloads, so disks would fill again |
| Counting them in the scan of the keys | That scan skips ranges without a put once it has seen them |
| Limiting the share to a multiple of the count | The share also covers the puts since the count |

**Cost.** Each count also reads the records after the purge horizon, normally at most 74,000, at the same pace as the keys.

**Tests.** `TargetPolicyTest.TombstonesKeepNoGroupOffASmallDisk`, and `test_past_member_catches_up_from_the_small_node[new]`.
