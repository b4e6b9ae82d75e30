# The campaign on full disks, and what the reserve's fixes cost

`tests/promises/test_space_campaign.py` ran seeds 2, 3, 10 to 13 and 20 to 29 on ext4 and on XFS, on three builds, at load averages of 100 to 240 on 32 cores. 31 of the 32 cases passed, with 155 rounds.
Seed 29 on ext4 ended in its third round, before the deletes: an S3 put of 500 KB got no answer in 60 s while the stores alternated between full and normal. That was not traced. It resembles the large puts that an independent
model tester saw time out when only one voter had space for their blob. After the fix of those, seeds 29 to 32 passed on both file systems, with 40 more rounds.

**A wrong guess:** the first version waited for a clean cluster before it replaced a disk, also at 100%. A replaced disk cannot hold all that its full peers hold, so each round now starts with that wait, after the deletes.

**An old reproduction no longer ended** within 15 minutes: 40 batches of 1,000 puts beside one small disk. With release 0.3.0 [that disk stopped the puts](full-voter-stops-puts.md) from batch 21 on, so each batch took its whole limit of 60 s.
It now ends in about a minute, and passes.

**Costs.** Three nodes of 300 MiB were filled with objects of 16 KiB, which 16 threads then deleted. Each cell has three alternating runs, before and after the fixes. The times differ less than those of one build.

| | Objects that fit | Delete p50 in ms | p99 in ms | CPU of the nodes for each, in µs |
|---|---|---|---|---|
| ext4, before | 15,821 to 15,844 | 7.4, 8.1, 7.7 | 70, 53, 36 | 295, 316, 303 |
| ext4, after | 15,838 to 15,842 | 4.8, 7.7, 3.3 | 34, 38, 20 | 248, 349, 263 |
| XFS, before | 13,303 to 13,309 | 6.8, 4.2, 3.4 | 42, 27, 20 | 305, 284, 187 |
| XFS, after | 13,284 to 13,292 | 3.2, 5.6, 9.4 | 27, 41, 71 | 233, 336, 397 |

**Not fixed.** A chunk of 1 MiB is admitted against any credit, so on a disk with a reserve of about 1 MiB the last blob can take the share of `.reclaim` puts until it is deleted.
A start that must salvage still needs free blocks if its reserve file is gone ([read errors](read-errors-during-replay.md)).
