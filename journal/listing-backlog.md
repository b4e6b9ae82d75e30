# The backlog of listings after an outage

Rounds of the [split campaign](split-campaigns.md) timed out on S3 listings when a cluster had about one core. The figures come from a shared 32-core machine with a load average of 40 to 80,
and `taskset` for each cluster, so they are rough.

## Causes

1. **The load exceeds one core.** While the index was current, seed 305 used 1.1 to 1.3 cores: about 0.35 each for the nodes and the gateway, 0.17 for etcd, and 0.1 each for the index server and the generator.
   The load is open-loop, so with one core the backlog of an outage cannot shrink. Before any change, seed 604 passed with one core, and 305 and 1102 failed with one and passed with two.
2. **A listing that had fallen back never returned to the index.** It left the queue of indexed listings, and waited in that of direct listings, which has no limit. In seed 305 the nodes used 2.2 cores
   for 9 s after the load had ended, while the index server was idle. In seed 1102 the gateway cancelled 1,500 listings in that queue. Fixed below.
3. **`ScanBudget` probably underestimates scans of unseparated children.** Such a scan seeks in each sorted run for each source, and a seek reads 16 blocks, but it is charged a constant 4 µs. With 220 groups
   and 3 records for each step of the separation, `pread` and checksums took over half of the nodes' time. Not fixed: the store would have to report the blocks that a scan has read.
   With one core for 7 nodes, gets and puts of seed 305 then also reached their timeouts.

## The change

A page starts again if all its pending work is direct listings that have been queued for 0.5 s, and their slices have since served another listing a page that omits nothing.

| Option | Verdict |
|---|---|
| Restart after a time in the queue | While a few groups are omitted, the whole backlog would repeat its index pages at that interval |
| Keep the slot among the indexed listings | In an outage later listings would not fail in time (rule I5) |
| Restart after a complete page | Chosen. It needs no message. Without a later listing the backlog still drains directly |

6 nodes with 2,000 groups on two cores, 200 S3 listings and 200 other requests a second for 15 s, and the index server down for 6 s. The versions ran alternately, twice each.

| | Listing p50 | Longest listing | Read p99 |
|---|---|---|---|
| Before | 5.4; 3.8 s | 14.0; 13.2 s | 606; 1,434 ms |
| After | 2.4; 3.3 s | 10.8; 10.6 s | 212; 387 ms |

With 1,000 groups and 100 listings a second, the longest listing took 0.8 s before and 2.3 s after, in one run each. Seed 1102 still fails with one core: 979 listings timed out, against 1,795.

With two or three cores for each cluster, 26 of 26 rounds of 8 episodes passed: the six S3 seeds that had failed, and 20 new ones (2001 to 2009, 2101 to 2107, 2201 to 2204), of which 7 use S3.
`test_split_campaign_round_passes[4]` passed too. Each ran once.

## Wrong guesses

- A storm of retries: the gateway refused 3,700 attempts for 6,154 listings, and two thirds of those had sent nothing from their queue.
- Work for clients that have gone: by the code, the gateway cancels a request after its disconnect.
