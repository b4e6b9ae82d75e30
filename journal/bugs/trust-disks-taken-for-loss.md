# `trust-disks` on intact disks disabled every policy, and leaked the parts of uploads

**Found by** an independent model tester of the fixes for [deleted policies](deleted-policy-returns.md) and [expired uploads](upload-expiry-after-loss.md). Both were regressions, and were never released.

**Symptom.** After a power cut and `trust-disks`, public reads gave 403, and the policy, CORS rules and lifecycle rules of every bucket gave 404. The upgrade alone did that to a cluster in which 0.3.0 had run the command.
Aborts and expiries of earlier uploads kept all their parts.

**Cause.** Both fixes took every lineage for a possible loss. `trust-disks` starts one too, and the map does not say which command did.

**Fix** (`release_records.cc`).

- After its epoch has committed, `trust-disks` writes the group-local record `.s3/x/` into each released group: the new lineage, and the latest one that may have lost writes. So a release does not hide an earlier `declare-lost`.
  Documents, aborts and expiry compare with that *loss lineage*. Without a record of the current lineage, it is the current lineage.
- The group serves before its record is written. A document that seems suspended is therefore read once more after 1 s.
- A text that 0.3.0 has written is in force if all 9 replicas answer and none has a newer revision. That read also stores the lineages in the replicas.

| Rejected | Why |
|---|---|
| Trusting 9 equal replicas | They are also equal after `declare-lost` has taken a delete from all of them |
| The loss lineage as a field of the map's row | It has no interval without a record, and is the better design. It changes the formats of the map and `KeyLocation`, and was not built for lack of time. It would not cover releases by 0.3.0 either. |
| A record that `declare-lost` writes | A deleted policy would be in force until the record is written, or for ever if the command fails |

**Cost.** `trust-disks` makes one read and one commit in each released group, concurrently, and waits for them for up to its timeout. In a restarted group, an abort, an expiry and a read of an unrepaired replica take one more read.
A read of a suspended document takes 1 s longer. Groups that never restarted send no further request. Gateways of 0.3.0 ignore the record, so no cluster version gates it.

**What remains.**

- If the command is killed after its epoch, or a group does not serve within its timeout, that group counts as after `declare-lost` until the command runs again. The second case prints a warning.
  From cluster version 4 the monitors keep each released group's lineage and the one before it, about 25 bytes a group, and every run writes the records that are missing (`tests/s3/test_interrupted_trust_disks.py`). A release by the command of 0.3.0 counts so too, except for texts of 0.3.0.
- A falsely confirmed `trust-disks` can bring back a deleted policy, and lets an upload whose completion it has lost expire with its parts.
- A text of 0.3.0 returns if `declare-lost` takes a later change from every replica that had it.
- After `declare-lost` of most groups, the first put of each document still needs all 9 groups.

**Tests.** `tests/s3/test_buckets_after_trust_disks.py`, `RecordRollbackTest.DocumentOfRelease030StaysInForceInRestartedGroups`.
