# Under a quota, puts used up the reserve file

**Found by** an independent model tester of the assumptions about the kernel, with a preloaded `statvfs` that reports free space on a small file system. After 30 s of retried puts the reserve files were empty, and 0 of 1,996 deletes succeeded.

**Cause.** The store forgot a quota after a second, believed `statvfs` again, and paid each new round of puts from the reserve file.

**Fix.** After a write has failed twice beside free blocks and the reserve file cannot grow either, only that file counts as free. Its growth is the probe: it takes whatever the quota allows, in halving steps, up to the maintenance reserve and two reserves.
Once it has that size the store believes `statvfs` again, but for an hour grants only what the file holds, so the next burst fits. A start finds the quota again when the file cannot grow.

| Rejected | Why |
|---|---|
| `quotactl` | Needs the quota's kind, and shows no limit of a network file system |
| Remember the used bytes at the failure as a capacity | Wrong as soon as the quota or the user's other files change |
| A longer hold | Each end of it still costs one round of puts |

**Cost.** Under a quota the store is as full as without one. While it is near the quota, peers may have one reserve of payloads in flight. The first burst that meets the quota must fit the reserve file, as when another program fills the disk.
No real quota was tried, since the test machine's kernel has no quota format.

**Tests.** `SpaceTest.PutsStayRefusedAtAQuotaAndDeletesEndThat`, `tests/promises/test_deletes_under_quota.py`.
