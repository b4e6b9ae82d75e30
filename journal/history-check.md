# An independent check of witnesses and quarantine

## Problem

The model and the simulator cover [rule E](../docs/disaster-recovery.md#e-one-map-history) with an ideal store and an ideal operator. They do not run etcd, the witness file, the map backups, release 0.2.0 or
the command line. So someone who wrote none of [the witnesses](map-witnesses.md) or [the quarantine](quarantine.md) read that code, and then attacked it on real processes. The machine was loaded, so times are rough.

## What was tried

| Test in `tests/promises` | Faults | Check | Runs |
|---|---|---|---|
| `test_history_campaign.py` | etcd restored from any earlier snapshot, emptied, or robbed of keys, with or without the backups. Meanwhile monitors, nodes, racks and the site are killed, paused or cut off; disks are full, slow or hung; nodes are drained. One disk in each round is wiped, rolled back or damaged. 3 to 40 nodes in 1 to 4 racks. Upgrades from 0.2.0 in any order, also with `takeover = false`. | Linearizable clients; clean without a command; no exit; nothing reported in quarantine | 210 |
| `test_fork_campaign.py` | etcd and all disks but one or two are restored. `trust-disks` or `declare-lost` is confirmed falsely. The late nodes return, from a crash or still running, and are killed again while they quarantine. | Each displaced write is listed, outlives a restart, and is restored byte for byte; no later write is replaced | 124 |
| `test_salvage_campaign.py` | The last copy loses its index and up to 4 batches | Every other write is served or quarantined | 72 |
| `test_witness_faults.py`, `test_witness_limits.py`, `test_quarantine_after_forks.py` | The runbooks, literally: all witnesses replaced, all witness files deleted, new addresses, syncs of 2.5 s, full file systems, 600 epochs with 12,000 groups, S3 objects in a fork | As above | 33 cases |

The 210 runs of the first, 28 of them with 40 nodes and 66 upgrades, had 1,709 restores of etcd, 369 power cuts of the site, 165 wipes, 141 rollbacks, 161 damaged witness files and 3.9 million checked operations.
Their 781 rounds were clean a median of 0.6 s after the last fault ended, 90% within 2.5 s, and all within 22 s. Two runs failed: one by the SIGHUP below, and one since it did not expect the refusal of an old node.

## Findings

Rule E lost no write and gave no wrong answer. All losses were in what the operator does after a fork, which neither the model nor the simulator has.

| Finding | Kind | Fix |
|---|---|---|
| `restore --all` discarded the newest version and kept the superseded one, which the next `restore --all --overwrite` wrote over it | Lost write | The newest stays while an older one does |
| It published S3 manifests whose parts were in groups that the late node does not hold: 3 of 8 readable objects became unreadable | Lost data | A multipart object is restored as a plain one, from all its parts |
| It restored the deletion of a bucket that clients had used since | Lost data | The gateways' own records are restored only by name |
| It brought back keys that were deleted after the fork | Wrong answer | The tombstone is compared. The first fix compared its time, but a tombstone has the time of the put that it deleted; now only a common term proves the order. |
| A copy whose records proved a fork filed its acknowledged tail as `truncated`, which is unreported and expires | Lost write | The first such record marks the copy |
| `safe-to-destroy` approved the only holder of quarantined versions | Lost data | It refuses once the node has reported them |
| With 3 witnesses, a machine with a monitor died, and within 30 s another node's process restarted: no quorum until a command. Release 0.2.0 recovered. | Outage | A silent monitor is dropped after 2 s. The first attempt made leaders that are cut off from each other drop each other in turn, so only one that hears most monitors does it. |
| An upgrade on full file systems named witnesses that had no file. After the next restart no node booted, so nothing could be read or deleted. | Outage | The version rises only once a restart quorum is not full |
| `ok-to-stop` approved a stop of half of the witnesses, if they held no groups | Frozen map | It counts the witnesses |

## What remains

- With 3 or 5 witnesses and one rack down, a restarted witness needs the monitors that were named. If one of those restarts too, or died under 2 s before, the map waits for the rack or for `rebuild-map`.
- A late node that has seen no abandoned epoch, and whose only displaced write in a group is in its log's tail, files it as `truncated`. On a full disk it dropped it, which is [fixed](space-credits.md#the-quarantine).
- The epoch that raises the version can also register an old node that was down. That node is refused at once, and was marked down 0.7 s later.
- Damage in the middle of a witness file, or the loss of its newer half, returns an earlier state under the same file ID. That counts as one of the f tolerated losses, like a rollback.

Not tried: more than 40 nodes, etcd with several members that disagree, and power cuts that drop unsynced writes beside a restore. The campaign's power loss only removes the proof of an intact disk.

## Wrong guesses

- **Slow syncs will make restarted monitors duel.** With syncs of 0.9 s and 2.5 s, an epoch was still certified.
- **A stale leader will fight the current one over an emptied etcd.** It adopts the newer state from etcd as soon as the other has repaired it.
- **A node that exited without a log line had crashed.** The kernel had sent SIGHUP to the test's orphaned process group, since one of its members was stopped.
- **24 salvages had passed.** They had flipped payload bytes or single bits, and the store corrects those in a batch. The campaign now inverts bytes, and asserts that the store lost mutations.
