# A linearizable cache in the gateway

## The problem

128 readers of one object of 4 MiB raised unrelated gets on their gateway from 2 ms to between 0.6 and 2.1 s. The object's three nodes sent every byte that the gateway served, and their
links were the limit. Its readers also filled the client's window for chunks, and each reserved 1 MiB of the gateway's memory budget. A clip that takes a third of the peak's reads needs
300,000 reads a second from three nodes, which even its version checks would exceed.

**The limit.** The nodes must send the object once to each gateway, and answer one version check for each gateway and round trip. The rest is the gateway's own copy into its sockets, about 200 µs for each MiB.

## Staying linearizable

| Option | Verdict |
|---|---|
| A lifetime, as in a CDN | Breaks the promise. nginx in front of the gateway already offers it. |
| Leases, which a write revokes | Not built. A dead gateway would stall the writes of every key that it has read. |
| Every read checks the version itself | Correct, but the hot nodes still get two messages for each read. |
| Reads share a check within a thread | Not built. 30 gateways of 16 threads at 1 ms would send 480,000 checks a second, so nothing is shared. |
| Reads share a check within the process, if it started after they arrived | Chosen: 30,000 a second, for at most one more round trip. |

Blocks are named by key, version, time and checksum, so the cache needs no invalidation. A part's bytes are written once, and need no check beyond that of the object. A versioned object has two checks, as before: the pointer and the version.

A check runs in the scope of one of the waiting requests, and if that is cancelled, the next one runs it. So no work outlives its requests, and no request gets the error of another.
The bucket fence assumes that a client's map is as new as its reads. A read that another thread has made does not ensure that, so a shared result carries the group's lineage.

## Loading

My first design let the reader that misses a block fetch it from its own download. A download reads ahead by 4 MiB, and another reader takes over whenever the first one is writing to its socket, so each block could be fetched five times.
It also broke a promise: a slow reader keeps its version through a replacement only because its download stays open.

So a reader pins its whole range at once, and background loads fetch the missing runs at the cluster's speed. The response starts when all of those are open. The price: a viewer that asks for all of a popular clip and leaves after a second
may have caused a load of all of it. A load ends when its last reader leaves. The client verifies an object's checksum only for a whole download, so the cache combines those of its blocks.

## Admission

| Option | Verdict |
|---|---|
| Every read | Not built. Most reads are of cold objects. Each would pay a copy, and either a second round trip or a first chunk that may be cached already. |
| The second read of a key | Not built. `aws s3 cp` reads a large object in ranges, and so looks popular. |
| The second read of a block, ever | Not built. A uniform load on a set larger than the cache would load every object and hit none. |
| The second read of a block within half of the cache's size in missed bytes (the ghost queue of 2Q) | Chosen. Small ranges count by their bytes, so that 4 KiB rarely causes a load of 256 KiB. |

The first read of an object therefore takes the old path, and the nodes send a popular object twice to each gateway, not once.

## Tests

The S3 simulator draws caches of a few blocks. It catches a read that shares an earlier check (seed 22), a lookup that ignores the version (88), and a load that does (7).
Its first run failed because the model of the cluster had no checksums. It has one thread for each gateway; `tests/s3/test_cache.py` has four.

## Results

`cd tests && python3 -m s3.measure_interference viral 4`: 12 nodes, 540 gets of 4 KiB and 60 of 2 MiB a second, and 300 of the viral object; three runs of 3 s on a machine with a load average of 100 or more. They include the [fair queue](s3-fair-queue.md).

| | Without the viral object | With a third of the reads |
|---|---|---|
| Copies that the nodes sent for 858 reads | | 1, 2, 3, by a difference of TCP counters that is exact to about 3. Without the cache: 883 to 903 |
| p99 of 4 KiB | 3.6, 3.9, 3.9 ms | 5.3, 5.4, 5.4 ms |
| p99 of 2 MiB | 7.5, 8.4, 12.1 ms | 9.5, 9.3, 10.4 ms |

The target of 1.25 times is missed for small gets, at 1.4. The viral object is ten times all other bytes, and I have not separated the gateway's delay from that of the shared cores.
When 128 connections read it as fast as they can, 6 GB/s, the medians are 4.5 and 9 ms.

The costs, from single runs on a quiet machine with the cache on and off: gets of 4 KiB fell from 90,000 to 83,000 a second, while those of 256 KiB rose from 28,000 to 42,000, and of 8 MiB from 914 to 1,240.
The one read that loads an object of 64 MiB ran at about half the speed of an uncached one.
