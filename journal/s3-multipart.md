# Multipart uploads on compare-and-swap

This protocol has been replaced: see [s3-batch-uploads.md](s3-batch-uploads.md) and [s3-garbage-records.md](s3-garbage-records.md).

Later changes are in [s3-completion.md](s3-completion.md) and [s3-sweeper.md](s3-sweeper.md).

## Problem

A completion changes two keys, the upload and the object, and must look atomic while it races with an abort, a part
that is uploaded again, a second completion and the sweeper. Any gateway may die or pause at any point, and a write with
an unknown outcome may be applied much later. The worst result is an object that names deleted parts.

## Parts

| Option | Why not |
|---|---|
| One key for each part number | A late upload of a part overwrites the bytes of a completed object |
| A key for each attempt, found by listing | A listing asks every node, and every clip is a completion |
| All parts in the upload's record | Parallel parts contend on one compare-and-swap |
| Immutable data under a random key, and a small pointer for each number (chosen) | One more small write for 5 MiB or more |

## Completion

1. Read the object's version and check the request's conditions.
2. Move the upload from open to completing, recording that version and the list of parts.
3. Write the object, conditional on that version.
4. Move the upload to completed, or back to open if the object does not name it.

An abort, a second completion or the sweeper that finds an upload completing does not wait or time out: it does steps 3
and 4 itself. Whether its write succeeds or not, the recorded version is gone afterwards, so the first gateway's delayed
write can never apply.

That argument fails for a new key: "absent" can become true again. The sequence is: the write is delayed, the sweeper
completes the upload, a client deletes the object, the parts are reclaimed, the write arrives. So a completion of a new
key first writes a placeholder that S3 requests do not see, and is conditional on its version. It costs one write.

A gateway that finishes another's completion also raises the version of the upload's record before it writes. Otherwise the first gateway cannot tell "my
write never applied" from "another gateway applied it and a client deleted it", and would apply it a second time. In that case
it now answers InternalError.

## Reclaiming

A PUT overwrites without reading, so nobody knows that it replaced a multipart object. Reading first would slow down
every thumbnail for the sake of clips, and a gateway that dies between the two steps would still leak. So one mechanism
does it all: a sweeper compares each completed upload with its object, marks it released, and deletes the parts after a
grace period. Part keys are never reused, so a reader slower than that gets a short response, never wrong bytes. The
price is a pass whose length grows with the number of multipart objects.

A single-part object has no grace period: nodes drop a replaced blob 10 s after its last read. A viewer that paused for longer,
or a failover to a holder that had served nothing, cut the download short. A longer retention would only move the limit and hold
more space. An open download instead reads one byte from each holder every 3 s.

## Bugs and tests

`concurrency_test.cc` checks after every write that no object names a missing part, and at the end that nothing leaked.
It passed on its first run, which proved little, so clauses were removed in turn:

| Removed | Delays up to 600 steps | Delays up to 32,768 steps |
|---|---|---|
| The placeholder | not caught | seed 2 |
| An abort finishes a running completion first | seed 333 | seed 145 |
| Deleting the placeholder after losing to an abort | seed 12 | seed 0 |
| The second gateway raises the record's version | not caught | not caught; a scripted test now covers it |

The first delays were too short for a whole reclamation to fit inside one.

Reading the code again found two bugs:

- A completion that lost to an abort left its placeholder for ever. It now deletes it. A gateway that dies at exactly
  that point leaked one invisible, empty key, because the abort had deleted the only record that names it. An abort now
  marks the record released instead, and the sweeper deletes the placeholder with it after the grace period. A separate
  intent key would have cost every completion a write, and a scan for placeholders a pass over all objects. A leak now needs a
  gateway that pauses for the whole grace period between two steps, and then dies.
- The sweeper took a missing upload record for an abort. The record is also missing if all replicas of its group were
  destroyed, and the sweeper would then have deleted the intact parts of a live object. Each part now names its object,
  which the sweeper reads before it deletes anything.
