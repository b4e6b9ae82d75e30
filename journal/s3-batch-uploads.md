# Multipart uploads on batch entries

## The problem

An upload's record and its object were in different groups, so a completion emulated a transaction: a placeholder, a compare-and-swap on the record, a tentative object, a second swap, a final object and the
deletion of an index entry. With 1 ms messages and 8 ms syncs that took 106 ms and 6 syncs in series, in three groups. It needed its key unchanged during a synced write, so other writers could starve it.
Three patches against that (superseding puts, intent records, `RecentPuts`) left five known issues, and two more came from full disks and `trust-disks`. ListParts and an abort listed the whole cluster.

## Decision

All records of an upload are routed with its object, and each request takes effect in one batch of that group. Only the bytes of parts stay spread over all groups.

| Request | Writes in series | The batch |
|---|---|---|
| Create | 1 | Put `u/` |
| UploadPart | 3, the first during the transfer | Put an attempt if `u/` exists. Put the bytes. Then, if `u/` exists: put the part, and delete the attempt |
| The same, replacing a part | 4 | Also turn the old part into an attempt, and rewrite `u/` |
| Complete | 1 | If `u/` has the version that was read before the parts were listed: put the object, its result and a garbage record, and delete `u/` |
| Abort | 1 | Delete `u/`, and put a garbage record |

A first upload of a part does not rewrite `u/`, so parallel parts never conflict, with each other or with a completion. A part that arrives between a completion's listing and its batch is outside the manifest, and so garbage.

`If-Match` is evaluated by a read, which gives the right error, and then kept true by a condition on the object's tag. A put of the same content, or any put under `If-Match: *`, no longer forces a retry.

## Where this differs from the design

| Design | Built | Why |
|---|---|---|
| `a/` names every attempt for ever, and `p/` points to one | The part's record replaces its attempt's record | The collection after a completion had to delete one `p/` for each part. It also had to tell replaced attempts by comparison with those `p/`, while a second collector deleted them. Now a typical completion leaves nothing to delete but its garbage record. |
| Parts at `.s3/n/UPLOAD/RANDOM` | `.s3/n/BUCKET/ID/UPLOAD/RANDOM` | The parts of a lost object, and the one leak, would have stayed for ever. Now they go with their bucket, as before, at the cost of one listing for each bucket and pass. |
| One key `g/UPLOAD`, with or without a bitmap | Two keys | A salvage can drop metadata, which would have turned "the unused parts" into "all parts" of a live object. |
| No end for `r/` | It stays until its bucket is deleted | That was the promise of 0.2.0, with a test. It costs about 200 bytes for each completion. A third delayed rule could expire it. |

## The time of a part

All figures have 1 ms messages and 8 ms syncs, on a machine that other jobs overloaded. `tests/s3/measure_multipart.py` gives them; docs/performance.md has the runs with 8 clients.

The first version was no faster than 0.2.0: 70 ms against 67. I had assumed that the attempt's write would hide behind the transfer, but a part of up to 1 MiB is buffered, and sent only by its commit. With one client:

| 256 KiB | ms |
|---|---|
| A plain put: staging with two syncs, and the entry | 32 |
| A small put | 14 |
| A part: two reads, the attempt, the bytes, the part's record | 63 |
| With the attempt beside the reads and the staging (`Upload::Prepare`), and the bucket's check beside the staging | 50 |

The bound of this protocol is the plain put and the small one, 46 ms there; the target of 42 ms needs both at their best. What remains above it is the read of `u/`, which yields the checksum algorithm and refuses a body early.
The algorithm could go into the upload ID. To get below the bound, the part's record would have to be written beside the bytes, and a completion would have to check every part.

After an isolation a few parts took 160 to 215 ms. Plain puts of 256 KiB did the same (145 to 158 ms), so it is the native upload, which waits for all three voters until it suspects one, for 150 ms at most. The threshold of
suspicion follows the jitter of replies, and on a quiet machine such uploads have met the target. I have not confirmed that for parts.

## Options rejected

- Writing the attempt and the bytes at once saves a sync for parts that arrive within 13 ms. But then an ordinary crash leaks a part, and real parts have 5 MiB, which hides the attempt's write.
- A replacement could write a key of its own in place of `u/`, which would not restart the upload's lifetime. The completion would need one more read.

## Bugs found

- I had noticed that an entry's side records apply even if its payload is lost (rule O), and dismissed it as an old limit. A tester showed that it collected the parts of the retained previous object.
- A completion or ListParts that paused for a grace period after its bucket's deletion could find `u/` without its parts, which the sweeper deletes first, and answer `InvalidPart`. A planted bug that removed that grace period showed it. The check after the listing now includes the bucket.
- The restore of a quarantine recognized internal S3 records by the prefix `.s3/`, which routed keys lack. It would have restored garbage records.
