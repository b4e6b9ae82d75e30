# Peering: where the serial steps come from, and why each can go

## The problem

A group that changes membership must agree on its history before it serves. In Ceph that is a chain: persist the map, ask
the members for their state, fetch the best log, ask what each member lacks, have the monitor record the interval, activate
the replicas and wait for their sync. Each link waits for the one before it. With 1 ms messages and 8 ms syncs the chain
holds three syncs and five round trips before the first write even starts, and it runs on every failure and every rejoin
of any replica.

## Why each step exists, and what replaces it

| Step | The fact that it establishes | Why we do not need it on the critical path |
|---|---|---|
| Peer on every change | Ceph writes to *all* acting replicas, so the set must be re-agreed whenever one leaves. | A write needs any 2 of 3. A replica's failure changes nothing that anybody must agree on. |
| Persist the map | A restarted member must not obey a primary that it has already deposed. | The monitor has already stored the term. A boot passes through a newer epoch, and messages name an incarnation. |
| Query info | The primary must hear from the members. | The members see the same map, so they can speak first. The question carries no information. |
| Walk past intervals | Any earlier acting set may hold the newest write. | Voters change only by a compare-and-swap that first puts the log on the new set. The row is the whole answer. |
| Fetch the log | The primary must hold the best history. | The part that can differ is the writes in flight, a few KB. It rides in the report. |
| Query missing sets | The primary plans recovery, and blocks writes to degraded objects. | A write replaces the whole object, so it does not care. Each member derives its own missing set. |
| Record `up_thru` | Later peering may skip intervals that never took writes. | There are no intervals to skip. |
| Activate | The adopted history must be durable before anything builds on it. | Log order gives that: a write after the no-op is durable only if the no-op is. They share one sync. |
| Wait out the lease | A deposed primary may still answer reads. | No member answers alone. |

## What each step costs by itself

Counted in the scripted cluster of `src/node/data/data_service_test.cc` (every message 1 ms, every sync 8 ms, a map commit
12 ms; the new primary lacks the last write). The figure is the time from the map change to the client's reply.

| Configuration | ms | Added |
|---|---|---|
| Pipelined: report, append, sync, acknowledgement, reply | 12 | |
| + sync the map | 20 | one sync |
| + query info | 13 | one message, since the report existed anyway |
| + fetch the log | 14 | one round trip |
| + record at the monitor | 24 | one map commit |
| + activate | 22 | one round trip and one sync |

The guess before counting was that the round trips matter. They are 5 ms of the total; the three syncs are 24 ms. The
pushed report, which is the visible idea, is the smallest gain. The large ones come from not writing things down: the
term, the interval and the activation.

Each step is a bit of `ClusterSettings::serial_steps`, so that the baseline shares the detector, the store and the
network, and so that steps can be measured one at a time. `journal/stall.md` has the figures from real processes.

## Details that turned out to matter

- **The primary also sends a request, but does not wait for it.** The monitor needs several milliseconds to reach 1,000
  nodes. A report carries the row, which covers the case that the voter hears first. For the other order, the new primary
  sends its row to the voters at once. A group then peers when the *first* of its members gets the map, not the last.
- **The first append is not a probe.** The primary assumes that a member without a report holds the adopted log. That is
  nearly always so, and a wrong guess costs only that member a round trip.
- **A voter change must not wait for the no-op.** The first plan required a committed entry in the term, as Raft does. With
  V = {A, B} and A dead, nothing can commit, so the group would never recover. The compare-and-swap on the row version
  already excludes the competing changes that Raft's rule guards against.
- **One tail fetch, one catch-up, one code path.** A new primary that is far behind pulls from the best reporter with the
  class that a returning replica uses.
