# A restart after a failed sync

## The problem

A failed `fdatasync` ends the process, which I had thought sufficient. But Linux marks the pages that it could not write as clean and
keeps them. The next process replayed the batch from the page cache, synced the file successfully, and acknowledged writes behind it.
The disk had a hole there. With loop devices under ext4 that refused writes for 0.5 s on all three nodes, a later clean stop and
remount lost 51 acknowledged puts.

## Options

| Option | Result |
|---|---|
| Replay with `O_DIRECT`, or evict the journal at each start | Every restart would read up to 256 MiB from the disk, and some file systems lack `O_DIRECT` |
| Record the failure in a file | The disk has just refused a write |
| Evict the file when its sync fails | Covers every kind of file, but is only advice, and the process may be killed first |
| Write the journal behind the sync mark again at each start | Does not depend on the earlier process. Usually it is a few batches, or nothing. |

The store does the last two. The same experiment then lost none of the puts.

## The other syncs

| Sync | Why a failure is harmless |
|---|---|
| Index files, manifest, staged blobs | Nothing refers to the file until its sync has succeeded, and a start deletes it |
| Survivor segments | Likewise for the bytes. But the checkpoint opened the file anew to sync it, and the kernel forgets a writeback error with the inode. The collector now holds the file open until then. |
| Identity | Each start writes and syncs all its copies again |
| Directories | Each start syncs them again. ext4 and XFS stop accepting writes when their journal fails. |
| A monitor's backup | Each attempt writes a new file, and counts only after both syncs |
