# Leases of blobs

## The problem

A node inferred from silence that a transfer had ended. Each kind of blob had its own timer, and all were in memory:

| Blob | Kept until | What then failed |
|---|---|---|
| Any, on a former member | 10 s after the last request | A suspended put during a drain; a download after a restart of that node |
| Replaced | 10 s after the last read | The download of a paused gateway |
| Incomplete | The next crash | A put from a pipe whose voters crashed in turn |
| Unused | 5 minutes after the node's start | Nothing expired on a node that restarted more often |

Silence cannot show the end of a transfer, since a suspended process is silent too. The missing state is "this transfer is open", which only the client has.

## The design

The client sends `LeaseRequest` to each holder, renews it every 3 s, and ends it. The removal of replaced blobs, the expiry of unused ones, the release of a former copy and `safe-to-destroy` consult `BlobLeases`. [Rule L](../docs/protocol.md#leases) has the details.

| Choice | Options | Why |
|---|---|---|
| Who takes one | Every transfer, by its chunks; or only those that need it | Nodes cannot see the end of a ranged download, so each would need a message to each holder. Small transfers now send nothing more. |
| Duration | The client's timeout; or 10 minutes | The timeout does not run while it is the caller's turn. With it, a drain would shorten the life of staged bytes from 10 minutes to 1. |
| Its group | A group ID; or the key's hash | After a split the sibling would never get the end of the lease |
| Saving | Each lease before its transfer goes on; or in the next sweep but one | A sync in the path of reads. Only leases of blobs without a record are saved, so plain viewers cause no write. |
| Staged bytes | A sync before the client discards a chunk; or a file of checksums, synced when idle | The first bounds an upload to one window for each sync. The second is as good after a crash of processes. After a power cut it keeps what was idle, and an upload with one holder left is idle. |

Only the chosen options were built.

## What the timers still stand for

- 5 s after a close, and 65 s after a reset or a restart of the node: whether the client reconnects. The manual promises both, so they could not go. Leases and incomplete blobs share them.
- 10 minutes of silence: a suspended client, or a lost host.
- 10 s after a request without a lease: clients of 0.3.0, and clusters below version 4.

## Not covered

- A power cut of all holders at once during a running upload loses its unsynced bytes. The put fails with code 4, and is not applied.
- A client that stays suspended for over 65 s after a restart of a node loses its lease there.
- If a connection loses the end of a lease and the client stays connected, the lease lasts for 10 minutes.
- A group saves at most 128 leases, and the ages of its 128 oldest unused blobs.

## Cost

Overwrites by 4 concurrent clients on 3 nodes in `/dev/shm`, with all processes on 2 cores of a machine at a load average of over 100. The runs alternate, and include the changes of [the copy before the write](bugs/put-waits-for-failed-holder.md).

| Puts a second | Before | After |
|---|---|---|
| 4 KiB | 9,917, 8,016, 8,566 | 9,413, 8,878, 8,882 |
| 300 KB | 813, 641, 682 | 806, 673, 750 |
| 16 MiB, streamed | 26.2, 28.8, 29.2, 25.5, 27.5, 19.8, 21.2 | 24.8, 27.5, 28.8, 24.2, 24.2, 22.5, 20.5 |

The streamed puts are about 3% slower, which is within the noise. Each costs 6 small messages, and on each holder one more file with a small write for each chunk. Each pause of 0.5 s costs the syncs of two files and two directories.
Real disks and downloads were not timed. A replaced blob of a lost client stays for 10 minutes instead of 10 s, unless space is short.
