# A burst of puts deadlocked small file systems

**Found by** a model developer, in 2 of about 60 fills of three 32 MiB ext4 file systems by 64 threads with 128 KiB objects. Every node logged "waiting for free space", and no delete completed.

**Cause.** Each primary admitted up to 8 MiB of uncommitted puts for each group while its own disk had space. Together these exceeded the free space and both reserves. A follower takes a put that has stayed
uncommitted for a second, since deletes wait behind it, and the limit for those counts only index bytes. So they took the last block.

**Fix.** A primary refuses a put as overloaded while the group's uncommitted entries exceed its share of half of the file system's free space, and those of all groups that
the node leads exceed an eighth of it. The share keeps a stalled group from blocking the others.

**Failed attempts.** With only the share, puts to one of 1,024 groups timed out on empty disks of 128 MiB, as an independent model tester showed.
Before that, the client reduced each group to four running puts, and each then waited 4 s for space. Half of a burst of 64 timed out after 14 s. A refusal for lack of space now ends that reduction.

**Rejected.** Counting payloads in the limit for urgent puts would keep the store alive, but leave the group unable to commit a delete.

**Many groups.** Each group could always have one put, however small its share, so 512 groups still filled three equal file systems. A put that would exceed the share is now also refused while the node's uncommitted entries
exceed a quarter of the free space. One stalled group stays near an eighth, so it still blocks no other. Many stalled groups block the others' puts that are larger than a share, until their voters return.
An independent model tester of this fix showed that regression (`tests/cluster/test_puts_beside_stalled_groups.py`). It stays open, since the deadlock of deletes was worse.
One attempt refused such a put at an eighth of the free space if all other voters of its group were disconnected or overdue. The test passed twice with killed voters, but failed twice with paused ones, probably because a burst reaches the
quarter before any reply is overdue. It was dropped, since it covers only crashes and would also refuse the puts of a merely slow group.

**Open.** A primary does not know the free space of its followers, so the deadlock remains if its file system has much more space than both others. `AppendReply` has only the space state, and no room for a new field without a new message.
No fix has been tried.

**Cost.** On a nearly full file system, fewer puts are in flight. An older client keeps the reduction, so its puts on full disks may time out instead of being refused.

**Tests.** `test_put_burst_on_small_disks.py`, `test_put_burst_with_many_groups.py` and `test_hot_group_on_empty_disks.py` in `tests/cluster`.
