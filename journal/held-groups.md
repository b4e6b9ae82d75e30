# Restoring etcd together with the monitors' backups

[Witnesses](map-witnesses.md) have replaced the mechanisms of this entry, which describes release 0.2.0.

## Problem

Monitors that had all restarted continued from the stored map once a majority of the nodes had claimed nothing newer. After such a restore, a group with voters
{A, B} had moved to {A, D}. A and D were down. B alone is a blocking set of {A, B}, so it recruited a learner and served old values.

Such a restore cannot be told from a power cut. So whatever waits after it also waits after every restart of all monitors.

## Options

| Option | Result |
|---|---|
| Wait for every node | One dead disk stops the cluster after each restart |
| Hold each group with a silent voter | With 6 nodes, one absent node stops half of the groups. It is also unsafe, see below. |
| Sync each epoch on all voters before it takes effect | A dead voter is the usual reason for a change |
| Make a pair of the old voters a sufficient witness, except where the map shows that a change may be under way | Chosen. An absent node holds no group of a clean cluster. |

## Wrong guesses

- **That the voters are the only witnesses.** One swap can turn {A, B, C} into {A, D, E}. If A dies before it sees that epoch, D and E serve, and all three old voters
  truthfully report nothing newer. So learners that are up count as witnesses too.
- **That a pair of the old voters always knows.** A blocking set acknowledges the pending mark, but only in memory. It now syncs first. The barrier needs a sync
  of the same disks anyway, unless the member is behind.
- **That the sync is enough.** It stores the row's version, which may be older than the snapshot: an eviction allowed a change without touching the row. Now the epoch
  that allows a change raises the row's version, and the monitor refuses any change of a settled row. Either the snapshot shows the row unsettled, or the version is a claim.
- **That a settled group needs no hold, since it cannot peer without a pair.** One seed in 25,000 disproved it. Two voters ran but reached no monitor. They took a newer row version from the
  third, returned to its older term, and let it commit over their entries. A settled group is now held until a pair has reported.

## Where the holds are kept

In the ledgers, by the first epoch after the restart. Kept in memory, they would be lost with the leader. Derived from a flag on each silent node, they would spread
to groups that became unsettled later, when that node is evicted. A monitor's beacon says that it can lead only after that epoch, since the others take the beacon as verification.

A held row does not change at all. Even a new version would clear the pending mark of a primary that still runs.

## What remains

A witness that boots on an empty disk at first counted as having reported, which was wrong (`lost-history.md`). The wait for a majority stays, since `rebuild-map` is simpler before any new epoch exists.
