# Converting the uploads of earlier releases

## The problem

Multipart objects of 0.2.0 and 0244dab name no garbage key, so without the old sweeper their parts would never be freed. Open uploads must survive the upgrade, and so must completions that stopped at any of their
steps. `finish-upgrade` is no fence: a node with an older map can still commit an old gateway's write.

## Decision

The new gateway has only the new protocol, and a converter. Parts never move. The length of an upload ID or a data ID says which layout it has, so a new upload never costs a read of an old key.

**An active record** is converted by whoever meets it:

1. Freeze it by compare-and-swap, under a metadata name on which 0.2.0 fails.
2. List its keys, and remove the mark of each running replacement of a part. 0.2.0 acknowledges a replacement without another look at the record, so the freeze alone would lose it.
3. Write the parts' records, and then one batch that writes a permanent marker and either `u/` or the object. All of these require that the marker is absent.

A completion whose replaced version is still there is finished, not reopened: its delayed write could still apply.

**An ended upload** needs no freeze, since the old sweeper agrees about its parts. An object gets its parts' records and a garbage key, conditional on its version and keeping its time. Other bytes become attempts,
with a garbage record if the old lineage proof holds. Without the proof they stay until their bucket is deleted, which lets the conversion end.

Gateways claim pages of 1,000 keys by compare-and-swap on one cursor. Upload IDs start with the time, so fixed shards of the key space would have been uneven. A gateway can crash after its claim, so passes repeat until
one finds only bytes of parts. That last pass checks a page before it claims it, and so runs on one gateway at a time. The first pass waits for a grace period, by which the old gateways' writes have arrived. Safety does not rest
on that wait; a later write can only leak.

## The switch

| Option | Why not |
|---|---|
| Both protocols in the new gateway until version 3 | Keeps all the code that this change deletes, and mixed operation caused 12 known issues last time |
| The new gateway answers 503 until version 3 (built first) | SDKs give up after a few retries within seconds |
| Its requests wait until version 3 (chosen) | A gateway that is started too early hangs for the request timeout before it names the cause |

## Full disks

An abort converts its upload first, and full disks refused those writes with 507. So did ListMultipartUploads, which an operator needs to find the uploads.

| Option | Result |
|---|---|
| Abort an unfrozen record as 0.2.0 did, by one compare-and-swap | Rejected: a second protocol for aborts, and the listing would still fail |
| Give every write of an open upload's conversion the reclaim entry | Chosen. One record for each part, of about 100 bytes, uses the reserve of 1%, and each but an upload's last part has 5 MiB. |

## Checks

In 30% of the S3 simulator's seeds a model of the old gateway, sweeper included, writes the first uploads, keeps running beside the converters for up to 20 requests, and then crashes with writes in flight.
Of 8 planted bugs it catches 4 within about 1,000 seeds. Two took over 10,000 or were missed, depending on the other scenarios, and two were never caught; unit tests pin these four. `tests/s3/stored_uploads.py` has the real programs write each state, with completions killed after 1, 2 and 3 writes.

The simulator found that the marker must outlive its bucket. At first the sweeper deleted it with the other keys of a deleted bucket, and each pass opened the upload again.

## Limits

- The conversion of a live object needs free space. Releasing garbage [needs none](upload-check.md).
- While any old upload is open, for 7 days at most, each pass reads every converted object once more.
- If the object's group is lost during a conversion, the upload ends, because the marker may have been lost with a completed object.
- The keys of old parts do not name their bucket. Once the conversion has ended, the loss of an object's group leaves them for ever.
- A placeholder that no upload names stays until its key is written or its bucket is deleted. It is empty, and readers ignore it.
