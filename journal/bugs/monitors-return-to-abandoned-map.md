# After a restore of the site, restarted monitors returned to the abandoned map

**Found by** two of 600,000 [simulator seeds](three-failing-split-seeds.md). The writes since the restore would have gone to the quarantine.

| Cause | Fix |
|---|---|
| The first epoch F after the restore registered nodes, which then took writes. Until F's successor, etcd and the witnesses hold F only as a proposal. A restarted monitor adopted the late node's successors of F's base instead, and overwrote F. | A monitor process that the base does not name first certifies an epoch that only names processes. So does an override. Whatever takes effect is in a later epoch, whose proposal has stored F as certified in etcd and on a quorum. |
| A monitor whose first read of etcd failed adopted the late node's state, and kept it. With other witnesses than F's it could also have confirmed it, and "repaired" etcd. | A state that only an offer has supplied yields to another certified history in etcd. The monitor reads all records before it repairs etcd with such a state. |

An independent model tester then restored etcd alone to an abandoned history, and started it after the monitors, which dropped the state that all witnesses held. A state that most of its witnesses hold no longer yields (`ForkTest.LateStoreReplacesNoStateThatMostWitnessesHold`).

**Rejected.** Adopting no offer before the first read: clients need that map during an outage of etcd. Switching to the history that most witnesses hold: after an override by a minority, that is the abandoned one.

**A neighbour that the new fault found,** in 2 of 6,000 seeds. Such a monitor sent the abandoned map to nodes that had just registered. They then subscribed with a skipped epoch, and never got a map. A monitor now sends a first map
only once it has read etcd, and a node whose boot is confirmed a second time forgets its map.

**The simulator's check changed.** The late node now returns after the first epoch that changes a node or a row, instead of the first epoch. A monitor may hold an abandoned epoch, but any successor of one still fails the run.
In 3 of 10 restores the monitors now restart at that moment beside the late node, half of them without etcd. The model is unchanged: it lets any monitor extend any certified base, and these rules only choose between two.

**Cost.** One more epoch, a round trip and two syncs, after a restart of all monitors. A failover to a running monitor has none.

**Tests.** `RestoredSiteTest`, with the planted bugs `boot_in_first_epoch` and `prefer_offer_to_store`.
