# A completion that takes effect once

This protocol has been replaced: see [s3-batch-uploads.md](s3-batch-uploads.md) and [s3-garbage-records.md](s3-garbage-records.md).

This follows [s3-multipart.md](s3-multipart.md).

## Problem

A completion wrote the object, and then marked the upload completed. If a put replaced the object between the two, the
next request could not tell "written, read and replaced" from "never written", and reopened the upload. A repeated
completion then overwrote the newer put, and an abort succeeded beside a completion. No fault was needed.

## Options

| Option | Why not |
|---|---|
| Every put reads the object that it replaces, and settles its upload | One more round trip for each put, and large puts would fail on conflicts |
| Phase "completing" is final; a completion that loses counts as overwritten at once | Wrong if the winner was conditional: after `If-None-Match: *` succeeded, no order explains both successes |
| An ambiguous upload ends, and later requests get NoSuchUpload | Drops acknowledged parts, and gives InternalError without any fault |
| The object is tentative until the upload's record says completed, and whoever meets it sets that first (chosen) | One more write for each completion |

Only the last was built. With it, an object that is overwritten while the record still says "completing" has been seen by nobody. The old
value vanished early, but only just before an unconditional write that would have removed it anyway. So reopening is right.
Reads, listings, conditional writes and DeleteBucket all go through one function that confirms a tentative object.

The additional write removes the mark. Without it, every HEAD of a clip would need the upload's group as well, and a page of
a listing 1,000 more reads.

## Others of the same kind

I went through every request that reads and then writes.

- A copy onto itself is now conditional on the version that it read, and starts again after a conflict. A copy between two
  keys stays a read and then a write: each key is linearizable, and there are no transactions.
- A part that was uploaded again could be acknowledged after a completion had read its predecessor. Raising the version of
  the upload's record for every part would make parallel parts contend, so only a replacement does it.
- A conditional write, a conditional delete and DeleteBucket could answer from the object of a put that had lost against
  the bucket's deletion. Only GET and listings checked the bucket after seeing an object. Now all do.
- An `If-Match` delete of an absent key succeeded, as in Ceph. AWS's guide to conditional deletes uses `If-Match: *` as a
  test of existence, and gives 404 when a concurrent delete wins. For the size condition its SDK reference promises 204.
- The simulator found that a completion accepted a part whose bytes had been lost with their group, and so replaced an
  intact object by an unreadable one. In a group that has ever lost data, it now checks the bytes.
