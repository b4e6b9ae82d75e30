# An independent check of uploads, the bucket fence and lifecycle rules

The tester wrote none of this code. The promises are those of [docs/s3.md](../docs/s3.md#guarantees). Reading came first, then real processes.

## Lost data and a wrong answer

Both came from one question: which older mechanism undoes or damages only the *ordinary* record of an entry? Rule O does. It keeps an entry whose payload is lost, and the side records apply in full.
The S3 simulator could not find them, since its cluster never loses one payload. `tests/s3/test_lost_overwrite.py` reproduces both.

**The parts of an acknowledged object were collected.** A put over a multipart object, never acknowledged, loses its payload. The primary retains the previous value, but that is only the list of parts, and the entry has put
the garbage key. `restore-previous` reported success. A grace period after the put the parts were gone, whether the restore came before or after that.

| Fix | Why not |
|---|---|
| The retained entry deletes the garbage key, and the retained key's end puts it again | That end cannot tell a restore from an overwrite, since it knows only the hash of the key. One of the two would lose or leak the parts. |
| `restore-previous` concatenates the parts, as `quarantine restore` does | It changes the ETag, stops at 5 GiB, and still needs the parts |
| The collector reads the one retained key at the garbage record's position | After two lost writes of the key, the value is retained at the position of the second |
| **The collector lists its group's retained S3 values, and then reads its garbage record again. The restore deletes that record.** | Two more reads of one group for each collected object |

The restore deletes the garbage record before the retained key ends, so a collector sees one of the two changes. A retained value no longer acts on its own garbage key, or an `rm` of it would free the parts of the restored object.
An object of 0.2.0 that has not been converted names no garbage key, and is not protected.

**A repeated completion acknowledged an unreadable object.** The first completion had lost its list of parts, but its result was stored, so the retry got 200 and the client could delete its source. A repetition now reads
the list, if the object is still that upload's.

## Space that did not return

**A cluster that was full at the upgrade stayed full.** Deleting a multipart object of 0.2.0 frees only its list of parts. The converter must first name the parts in new records, which full disks refused, while 0.2.0 had freed them.
The S3 simulator leaves this out: its seeds with an upgrade do not end on full disks. `tests/s3/test_upgrade.py` has it now. Those records now have the reclaim entry. The records of live objects do not, since they would use up the reserve and free nothing. Those of open uploads [got it later](s3-upload-conversion.md#full-disks).

**A new gateway could delete nothing on exhausted disks.** A gateway learns of a raised fence from the refusal of a write. When only deletes have credit, the primary admits no refusal, so the delete waited for its timeout, each time, beside
a gateway whose deletes succeeded. A refusal by a group-local key now counts as a delete. The alternative, a read of the fence before a delete, would cost each idle gateway a round trip. My first attempts passed, since refusals still had credit; thousands of deletes of absent keys used that up.

## The limits that the author of batches named

| Limit | Judgement |
|---|---|
| A put without a condition, a batch or `.time` ignores garbage keys | It stays. Every put of the gateway has `.time`; `quarantine restore` and `restore-previous` always have a condition. Only `kaskade --admin put` over an object leaks its parts, until the bucket is deleted. |
| `declare-lost` from an unfinished copy may keep part of a batch | It stays; read, not run. A garbage record can then stand beside the version that it replaced, whose read gives `InternalError`. That version had been replaced, so no current one loses a part. |
| Unfenced writes of 0.2.0 rest on 5 minutes | It stays; read, not run. The write must land after a deletion that a new gateway made, and is served only while a cache entry of at most 10 s names the bucket. Nodes refuse old gateways from version 3. |
| The sample of format 5 had no side records | It has them now, applied and in the tail, before and after a checkpoint |
| `test_delete_succeeds_beside_the_sweeper` got ENOSPC once | That was before [credits](space-credits.md). It passed in 7 of 7 runs since, at a load above 100. |

## What found nothing

| Tried | Where |
|---|---|
| Completions that race aborts, replacements, new parts and each other; conditions with a known right answer; overwrites at the time of expiry; DeleteBucket beside streamed puts and completions. Three gateways with clocks 10 minutes apart are paused and killed; nodes are killed, cut off, slowed and wiped, and the site loses power. Then every node is rebuilt, and the stored parts must be exactly those of the live objects. 16 rounds of 40 s, on several commits. | `tests/promises/test_upload_campaign.py` |
| A gateway paused in a put's body across a deletion, with and without a new bucket of that name | `tests/s3/test_bucket_fence.py` |
| 3,072 deleted buckets, three for each fence, beside conditional puts into 20 others | The same |
| Deletes behind a raised fence on exhausted disks; 100 bucket deletions on full ones | The same |
| `declare-lost` to a copy whose log ends before the cursors and checkpoints: nothing expires early, and nothing is skipped | `tests/s3/test_collection_after_loss.py` |
| `finish-upgrade` in the middle of 24 uploaders on 0.2.0, with two converters; keys with a zero byte | `tests/s3/test_upgrade.py` |
| The nodes' clocks step by 10 minutes in each direction during expiry; rules are extended, removed and restored; a bucket with rules is created again | `tests/s3/test_lifecycle_changes.py` |
| Read only: blank or escaped prefixes in rules, side records in a backfill, the ETag conditions, the merging of cursors | |

ceph/s3-tests gave 290 of 300, with the same 10 failures as before batches, and all 12 selected tests of lifecycle rules.

On real processes, faults hit at random times and not at each chosen step, and no rule changed in the middle of a pass. Unit tests and the S3 simulator have those. `quarantine restore` was only read.

## Costs that remain

- The result of each completion stays until its bucket is deleted, as in 0.2.0. A bucket whose multipart objects expire grows by one record for each.
- While another program takes every freed block, DeleteBucket uses up the reserve: the 41st of 100 gave 507, on stores of under 1 MB. My first test expected all to succeed, which is more than the manual promises.
- A delete of an absent key is now an entry. Under the same program, about 5,000 of them used up the reserve in 2 of 3 runs, and real deletes then timed out after 3 s.
- A full cluster refuses a new lifecycle rule, since that is a new payload. I read this, and did not run it.

## Wrong guesses

- A delete timed out once in my test of exhausted disks. The test had filled them half a second after the start, probably before the nodes had their reserve files. It now waits for those, and passed 6 of 6 runs.
- One record of 0.2.0 outlived my upgrade test. It was an open upload whose creation had been interrupted before its index entry, and which the converter opened after the test had aborted all listed ones.
