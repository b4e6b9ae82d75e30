# A burst of puts deadlocked small file systems

**Found by** a model developer, in 2 of about 60 fills of three 32 MiB ext4 file systems by 64 threads with 128 KiB objects. Every node logged "waiting for free space", and no delete completed.

**Cause.** Each primary admitted up to 8 MiB of uncommitted puts for each group while its own disk had space. Together these exceeded the free space and both reserves. A follower takes a put that has stayed
uncommitted for a second, since deletes wait behind it, and the limit for those counts only index bytes. So they took the last block.

**Fix.** A primary refuses a put as overloaded while the group's uncommitted entries exceed its share of half of the file system's free space, and those of all groups that
the node leads exceed an eighth of it. The share keeps a stalled group from blocking the others.

**Failed attempts.** With only the share, puts to one of 1,024 groups timed out on empty disks of 128 MiB, as an independent model tester showed.
Before that, the client reduced each group to four running puts, and each then waited 4 s for space. Half of a burst of 64 timed out after 14 s. A refusal for lack of space now ends that reduction.

**Rejected.** Counting payloads in the limit for urgent puts would keep the store alive, but leave the group unable to commit a delete.

**Open.** A primary does not know the free space of its followers, and each group may always have one put. So the deadlock remains if the primary's file system has much more space than both others, and
also with more groups than puts fit in the reserves.

**Cost.** On a nearly full file system, fewer puts are in flight. An older client keeps the reduction, so its puts on full disks may time out instead of being refused.

**Tests.** `test_put_burst_on_small_disks.py`, `test_put_burst_with_many_groups.py` and `test_hot_group_on_empty_disks.py` in `tests/cluster`.
