# A node with a hung disk grew without limit

**Found by** an independent model tester of the store. With its file system frozen, a follower grew to 1,060 MiB during 140,000 puts.

**Cause.** It took committed entries without their payloads however backlogged its store was.

**Fix.** The [write limit](deletes-deadlock-full-store.md) pauses the store at 80 MiB of unwritten journal or the changes of 5 checkpoints. The same run stays under 200 MiB.

**Cost.** The node catches up afterwards. A primary in that state also refuses deletes as overloaded.

**Tests.** `SpaceTest.StoreIsPausedWhileItsDiskTakesNothing`, `WriteLimitTest.PausedFollowerStoresNothing`.
