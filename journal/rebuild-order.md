# The order in which a rebuild requests payloads

## Problem

A store keeps cold payloads in the order of their group and log index, and reads ahead for a rebuild. The puller defeated that twice. It took its groups in turns of one request, and it sent each request to the
voter with the emptier window. So every source saw short requests for many groups, with gaps, and both sources read each run.

## Options

| Option | Verdict |
|---|---|
| One source for a whole group | Sequential, but the three groups of one set of nodes share two sources. At the target's 211 MB/s for each group, one source would have to serve 422 MB/s, above its limit of 400. |
| Change the source every 64 MiB | A group uses only one source at a time |
| Stripes of 64 MiB in parallel | The puller must scan 16,000 small records ahead to find a stripe's end |
| **Each source serves one range of indexes, and an idle source takes the second half of a long range** | Chosen. It needs no scan, and a faster source ends up with more. |

A source with several groups serves each for 64 MiB or 3 s, so that a damaged payload does not wait behind a rebuild of hours. A range leaves a source that fails its requests.

My first version pinned every pass to one source, and a test of 40 small objects from two rate-limited sources took 2.7 s instead of 2. Splitting sooner did not help, since all of them fitted into the first window.
So a group that lacks under 1 MiB uses all sources at once, as before.

## Measurements

`workloads/cold-rebuild.json` with 16 groups and 250,000 objects of 4 KiB: one of 4 nodes is wiped and pulls 794 MB. Both programs have sorted stores, and differ only in the schedule. They ran alternately,
at a load average near 200, so the times say little.

| Device | Bytes read for each byte moved, before | After | Seconds until clean, before | After |
|---|---|---|---|---|
| Flash | 1.77, 1.78, 1.84 | 1.14, 1.22, 1.12 | 7.1, 7.0, 11.0 | 5.2, 5.7, 10.5 |
| Hard disk | 1.53 | 1.13 | 13.5 | 15.1 |

## How many nodes take part

Placement needed no change. At 1,200 nodes each of a lost node's 50 groups goes to another node, from at least 28 sources (`PlacementTest.RebuildsALostNodeOnManyNodesAtOnce`). On 60 real nodes with 1,000 groups
and 16 MB each, 51 nodes wrote and 29 read within the 1.2 s that the rebuild took. A node that returns with an empty disk is still rebuilt on that one disk.

19 TB in 30 minutes are then 211 MB/s into each of 50 nodes, and about 320 MB/s out of each of 33 sources. That is within their limits of 400 MB/s, but a source that shares two sets of nodes with the lost one
has twice the work, and its partners must take more of it. No run here reached those rates.

## Under a throttle

A slice that ends by time first moved its run to the other source. Under `throttle` every slice does, so both sources could read ahead the same payloads. A run now moves, or splits early, only if it has waited for its source's window.
