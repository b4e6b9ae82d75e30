# Under a quota, puts used up the reserve file

**Found by** an independent model tester of the assumptions about the kernel, with a preloaded `statvfs` that reports free space on a small file system. After 30 s of retried puts the reserve files were empty, and 0 of 1,996 deletes succeeded.

**Cause.** The store forgot a quota after a second, believed `statvfs` again, and paid each new round of puts from the reserve file.

**Fix.** After a write has failed twice beside free blocks and the reserve file cannot grow either, only that file counts as free. Its growth is the probe: it takes whatever the quota allows, in halving steps, up to the maintenance reserve, two reserves and the 80 MiB that can wait for the journal.
Once it has that size the store believes `statvfs` again, and keeps the file for an hour, so the next burst fits. A start finds the quota again when the file cannot grow.

| Rejected | Why |
|---|---|
| `quotactl` | Needs the quota's kind, and shows no limit of a network file system |
| Remember the used bytes at the failure as a capacity | Wrong as soon as the quota or the user's other files change |
| A small file, and for that hour no credit beyond it | Built first. An independent model tester showed that large puts then ran at 1 MB/s after the quota was raised. |
| A longer hold | Each end of it still costs one round of puts |

**Cost.** Under a quota the store is as full as without one. Near the quota, its file holds up to 80 MiB more, which other files of that user cannot take. The first burst that meets the quota must fit the reserve file, as when another program fills the disk.
No real quota was tried, since the test machine's kernel has no quota format.

**Tests.** `SpaceTest.PutsStayRefusedAtAQuotaAndDeletesEndThat`, `SpaceTest.RaisedQuotaGivesItsWholeCredit`, `tests/promises/test_deletes_under_quota.py`.
