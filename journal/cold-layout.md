# The layout of cold payloads

## The problem

One journal takes the payloads of about 100 groups, so a group's payloads lie 100 apart. A rebuild read one of them at a time, after a random read of its record, and the scrub did the same in key order. On the
[modeled](device-model.md) hard disk, three sources read under 5 MB/s of 4 KiB objects together. A cold get paid the same two reads.

The roofline of a run of R bytes on that disk is R / (8 ms + R / 200 MB/s): 0.5 MB/s at 4 KiB, 22 at 200 KB, 77 at 1 MB, 152 at 5 MB. On flash any read of 16 KiB reaches 80% of the bandwidth, and only the pages around
small payloads are wasted.

## Options for the layout

| Option | Verdict |
|---|---|
| A journal for each group | No copy, but a sync for each group instead of one for all. Not built. |
| A source reads its whole disk once for all groups that are being rebuilt | A source serves 2 or 3 of its 100 groups, so it would read 40 times too much. Not built. |
| An open survivor segment for each group | Long runs, and a deleted group frees whole files. But each checkpoint syncs 100 files, which grow in small interleaved pieces, so the runs would exist only in the model. Not built. |
| Sort a window of 512 MiB by group and index | Chosen. It is a job of garbage collection with several victims, and so has its crash rules. A run is the window divided by the groups: 5 MB. |

The window must fit into the page cache, or the copy reads at random. Only segments of 10 minutes or more are sorted, so that short-lived objects are never copied.

**Write amplification:** each inline payload that lives that long is written twice instead of once, with 46 bytes and its record, and its entry by key once more. In the assumed mix, inline payloads are 80% of the objects and 7% of the bytes.

## One read for a get

4 GB are 53 bytes for each of 75 million objects, and a record takes over 100.

| Option | Verdict |
|---|---|
| Cache compact records | The key and the metadata do not fit, and a hash of the key could give a wrong answer. Not built. |
| Keep the location in memory, and read the record and the payload at once | Half the latency, but two reads. Not built. |
| Small payloads in the index | Every merge would copy them. Not built. |
| Store the record behind the sorted payload, and keep its location in memory | Chosen: 15 bytes for each object. |

The hard part was to prove that the record on the disk is the current one. A flag on the location fails, since a salvage gives a location another record, and a group may be created again with the same keys. So the locator has the checksum of
the whole index entry, and sits in the entry's slot of the hash table. If the bytes match, they are that entry; after any mismatch the index is read as before. The same locators spare a rebuild all entries by key.

At 75 million objects that is 1.65 GB of tables. With 15 million packed blobs (0.8 GB) and the caches (0.2 GB), 1.3 GB remain for the page cache. A blob still costs its record and its bytes, so the assumed mix comes to about 1.3 reads.

## Reading ahead at the source

Requests are at most 512 KiB, and several nodes pull from one source, so the layout alone still seeks for each request. The source therefore loads bursts of 8 MiB, one at a time, and the requests wait for them.

- It finds a burst's payloads through the index, not by reading on in the segment, so it never passes the end of a run.
- It may load twice what has been requested. I first kept that credit for each group, and every group then started with small bursts. One credit for the store has the same bound.
- With requests that went round robin over 128 groups, 206,000 of 225,000 payloads were still read one by one. With one run for each source ([rebuild-order.md](rebuild-order.md)) the same rebuild took 8,600 reads.
- Bursts of 16 MiB gave 83 instead of 76 MB/s on the hard disk, since the runs are shorter anyway. Not kept.
- Two queued requests of 256 KiB keep the disk busy. But the request after a client's read needs a seek, and the next client waited for it. Pausing while a client's read runs took the p99 of gets from 57 to 36 ms, at the same rate, in one run with 16 KiB objects. Later runs with 240 gets each showed 55 to 87 ms with the pause, so that gain is uncertain.

The scrub now reads packs and segments in their order on the disk, and looks a record up only after a wrong checksum. A payload that garbage collection moves could escape a pass, so collection verifies what it copies.

## Results

[performance.md](earlier-figures.md#cold-stores) has the new figures. These compare them, in three alternating runs on an otherwise idle machine:

| Cluster | Before | After |
|---|---|---|
| Reads for a cold get | 1.99–2.07 | 0.99–1.05 |
| Rebuild of 950 MB of 4 KiB on hard disks | 150 MB read after 32 s | Done in 23–25 s |
| The same on flash, s | 3.1–3.2 | 3.3–3.4 |
| Its bytes read, with those of the gets, MB | 1,960–2,050 | 1,480–1,540 |
| Rebuild of 5.4 GB of the mix on flash, s | 5.3–5.9 | 6.1–7.1 |

"After" includes the puller's new order. **On flash the rebuild became 5 to 20% slower.** I suspect the single burst at a time, and the pause, which a flash device that is busy with writes triggers too; I have not separated them.
The layout alone, with the same read-ahead in one store of 4 KiB objects, gives 54 instead of 1 MB/s on the hard disk, and 450–505 instead of 370–405 on flash, where the benchmark's one thread is the limit.

## What is left

- **Medium blobs are not sorted.** On a hard disk they reach only the roofline of their own size. Packs for each group would help only until the first holes are reused. Sorting them would write about a quarter of all bytes twice, which gains nothing on flash.
- **Runs shrink with their survivors.** Collection keeps the order but merges no runs. A second level of sorting would restore them, for a third write.
- **A client's read on a hard disk costs the rebuild a second seek.** At 16% of client load that alone caps the rebuild at 81% of the spare time.
