# Store bugs of release 0244dab that other entries explain

Independent model testers found these. Their scenarios were repeated on real processes, and hold.

| Bug | Cause and fix | Test |
|---|---|---|
| One flipped index bit dropped a store | [index-damage.md](../index-damage.md) | `RandomStoreSalvageTest.AnyBitOrSectorOfIndexOrIdentityCostsNothing` |
| A transient read error deleted intact data | [read-errors.md](../read-errors.md) | `IoErrorTest.PayloadsReturnAfterLongReadErrorAndRestart` |
| A start after a failed sync trusted the page cache | [failed-sync.md](../failed-sync.md), which also covers the sync of survivor segments | `IoErrorTest.WritesAfterFailedSyncAndRestartAreDurable` |
| A damaged inode ended the node | [read-errors.md](../read-errors.md) | `IoErrorTest.SurvivesAnyDamagedInode` |
| Exhausted inodes blocked deletes | [inodes.md](../inodes.md) | `InodeTest` |
| A full node never voted again | A full learner is promoted too ([rule V](../../docs/protocol.md)) | The planted bug `never_promote_full_learner` |
| Aborted uploads kept their space | [s3-cancellation.md](../s3-cancellation.md) | `test_abandoned_upload_frees_its_space` |
| Bulk deletes stalled puts, and a nearly full store collapsed | [packed-blobs.md](../packed-blobs.md), [store-garbage-collection.md](../store-garbage-collection.md) | `SpaceTest.LaggingCollectionDelaysSyncsBeforeItRefusesWritesAndDelaysNoCheckpoint` |
