# Versioning

## Problem

`rclone purge` removed 3,000 clips for good in 1.3 s. A mistaken delete must be reversible, and an unversioned bucket's put and delete must stay one native write.

## Layout

Each version and delete marker is a routed record whose key ends in its version ID, which the primary fills in. The same entry puts a *pointer* with the version's metadata at the object's key, or deletes that key for a marker.
So ListObjects, conditions on the ETag, `Expiration` and `kaskade changes` see only the object's key, as before. Only a version has the garbage key of its parts, so a write that replaces a pointer frees nothing.

## Where the design had to change

| The design said | What is wrong with it | What was built |
|---|---|---|
| Unversioned writes require that the key is no pointer | After a marker the key is absent, so a stale gateway's put would pass, and a `null` version would be newer than others | Enabling flags the record, revokes the copies and raises [the fence](s3-bucket-fence.md). Writes wait meanwhile, so every write without a version precedes every write with one. The condition stays, for a bucket whose record was restored without its state. |
| Copy the older object to `null` | In one entry with the pointer, rule O could apply the pointer and lose the copy's payload. The acknowledged object would be gone, since only a main record's predecessor is retained. | Two writes: the copy, and after its acknowledgment the pointer. The second also deletes the garbage key, which keeps the primary from putting it. |
| Deleting the newest version requires that the object's key is unchanged | A new marker leaves an absent key absent, and "unchanged since" fails once tombstones are purged | Each write that leaves a marker on top rewrites an empty *guard* record, whose version the delete compares. Its position in the feed also drives `ExpiredObjectDeleteMarker`. |

A delete used to skip the fence if it had read a record with a deletion's flag. That deletion can be cancelled and versioning enabled before the delete arrives, so every delete now names the fence.

Writers could have helped to raise the fence instead of waiting. Then one unavailable group would stop all writes of the bucket until it returns. So a writer cancels the change after 10 s, and so does the sweeper's repair of buckets; the clock affects only progress.

## Other decisions

- **Versioning alone does not stop `rclone purge`.** On a versioned bucket rclone 1.60 lists all versions and deletes each by ID. On AWS one denies `s3:DeleteObjectVersion`. Here a key with a scope cannot delete by ID, so its purge fails and changes nothing. It cannot delete markers either, or a purge would undelete old objects.
- **Order of overlapping puts.** An overtaken put used to succeed without a write, which would drop a version. Without the sequencer ffmpeg could leave an old playlist. So in a versioned bucket the earliest waiting put commits first, and one that is overtaken anyway gets `SlowDown`. One gateway then commits one put of a key at a time.
- **DeleteObjects** deletes each key's newest named version last. The others then need only its presence, and do not conflict.
- **The converter** of old uploads would take a `null` version's parts for garbage, since the object's key no longer names them. Versioning waits for the conversion, and a repeated one looks at `null` too.
- A conditional delete that meets a marker gets `PreconditionFailed`, and a filter may have an empty `Prefix` beside a size without `And`. Seven cases of ceph/s3-tests showed those two.

## Results

6 nodes with 1 ms messages and 8 ms syncs, boto3 with 4 KiB, medians of 60 requests in each of two alternating runs, on a machine with a load above 100. The floor of a write is one native write; a get needs a second read.

| ms | Put | Get | Delete |
|---|---|---|---|
| Unversioned | 16.3, 16.7 | 5.1, 5.4 | 15.5, 15.8 |
| Versioned | 16.7, 16.4 | 8.3, 8.1 | 16.1, 15.8 |

In one run with 48 groups, PutBucketVersioning took 0.17 s. DeleteObjects of 1,000 keys took 0.84 s when it had to copy them (220 MB), 0.12 s otherwise, and 0.14 s to undelete them.

A stack of versions in the linearizability model would multiply its states by every order of the writes with unknown outcome; I did not try it. The simulator instead records each version's lifetime from the native writes, and checks removals and responses against that.
It caught each of the 9 planted bugs within 1,700 seeds. Of the 49 cases of ceph/s3-tests that use versioning without a refused feature, 47 pass.

## What is missing

- Suspension, MFA delete and `NewerNoncurrentVersions` are refused.
- The simulator does not combine versioning with a lost group, an upgrade or disks that stay full. Cluster tests cover one lost payload and one upgrade.
- If `declare-lost` takes a group's fence within 10 s of the enabling, a gateway thread with the old record may write there without a version, until that write makes it read the bucket again. It cannot replace a pointer.
- A bucket whose record and copies are all lost comes back unversioned. Writes of keys with a current version get `InvalidBucketState` until versioning is enabled again; other keys are written without versions. No test covers this.
- On full disks `Expiration` cannot write markers, and its cursor then also holds up noncurrent expiry with the same number of days.
- A restore from a quarantine skips versions and pointers as internal records.
- A gateway that fails between the two writes of a `null` version leaves a second copy until the key's next write, and `usage` counts both.
- `Expiration` counts from the time at which a version last became current, so an undelete starts its days again.
