# 350,000 new seeds on commit fda548c

`kaskade_simulator` ran seeds 71,000,000 to 71,049,999 and 72,000,000 to 72,299,999, and two failed. `kaskade_s3_simulator` ran 50,000 seeds from 72,000,000, and none failed.

## 72127455, "divergence": a false alarm of the checker

All three voters lose their disks, and `declare-lost` restarts the group from a past member. `AdoptLineage` applies that member's tail, which holds an entry that the old voters had replaced, and then
installs the snapshot that names the new lineage. `ObservedStore` reads the lineage from the stored snapshot, so it counts the entry for the old lineage and finds two entries at one index.
The entry belongs to the new lineage, whose losses the operator has confirmed. The checker now attributes to a new lineage what its source applies in the same event before that snapshot.
It still compares every applied entry with those of its lineage, at the end of the event.

## 72011287, "no leading monitor counts every group as clean": a bug of `rebuild-map`

Node 0 reports incarnation 33772177874406400 to monitor 1. That history of the map is abandoned. The node restarts and gets incarnation 29936258629988352 in the other history.
`ReportTable::HandleStatus` drops a status with a lower incarnation as a reordered message, so the monitor ignores the node for good, and `rebuild-map` keeps saying that it has not reported.
Nothing is lost, and the table is in memory only. This is one more place where a higher number from an abandoned history counts as newer. It is [fixed](bugs/status-of-abandoned-history.md).
