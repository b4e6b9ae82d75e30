# Restoring S3 objects from a quarantine

## The problem

A quarantine holds native records, and `quarantine restore` wrote them back one at a time. An S3 object is up to four records of one batch, its parts in other groups, and a bucket in nine more.
A list of prefixes decided which records were safe alone. Independent testers found five ways in which that list lost data or answered wrongly
([null version](bugs/restore-destroys-null-version.md), [parts](bugs/runbook-discards-live-parts.md), [versions](bugs/versioned-put-not-restorable.md),
[later deletes and buckets](bugs/restore-undoes-later-delete.md), [expiry](bugs/upload-expiry-after-loss.md)). No test had combined a gateway, replication and a loss with versioning.

## The rule

The command turns records into S3 operations, and performs those with the gateway's code: buckets first, then each key's versions and deletes, then parts. A version leaves the quarantine only after
`ObjectReader` has read all its bytes. Pointers and marker guards are never copied: the restore of a version derives them.

| Question | Options | Choice |
|---|---|---|
| The ID of a restored version | A new one, through `WriteObject`; or its own | Its own. Applications store IDs, and a new ID would put a lost version above later ones, so every key written since would be a conflict. An ID is a log position, and a restarted group's terms are higher, so the ID is also the right rank. Only after a restore of etcd can it be above the lineage; then the version gets a new ID, if its key is unchanged. |
| A multipart object | Concatenate it, as before; write its manifest back; or copy it to a new upload | A new upload. Concatenation changes the ETag and ends at 5 GiB. The old upload may be open again, completed again or garbage. The copy needs the object's size in free space until the old parts are deleted. |
| Which object needs a part | The upload's part records; or a listing of the bucket | The listing, once for each bucket with quarantined parts. Part records can be lost, and give only a hash. It stops once every upload is found. |
| A part without a live object | Leave it; or restore it | Restore it, unless it has a tombstone. Its object may be on a disk that returns after the `discard`. At worst it stays until the bucket is deleted. |
| A bucket that was created again | Write into it; or report a conflict | A conflict, which `--create` overrides. The new bucket may have another policy. |
| A quarantined delete of a version | Always apply it; or only to an unchanged key | Only to an unchanged key whose puts are all restored. A rule may have deleted it because of a successor that is lost, or a user may have returned to it since. |

The command's thread blocks on the quarantines, and the gateway's coroutines run on the client's thread. `GatewaySession` passes a coroutine between the two for each chunk.

## The campaign

`test_recovery_campaign.py` takes about 8 s a round. It found three mistakes in the first version of this work:

| Rounds | Mistake |
|---|---|
| 4 of 80 | [`wait-clean` returned before the quarantine was complete](bugs/wait-clean-precedes-quarantine.md). One of the four may have been the next. |
| 4 of 220 | A delete of the version `null` and a later put of an unversioned key are under two native keys. The restore applied the put and then the older delete (`test_put_after_a_delete_of_the_null_version_is_restored`). |
| 1 of 100 | A lifecycle rule deleted a version between the restore of its part and the read-back, which failed the command |

The campaign itself was wrong in 3 of 200 rounds: it expected a clean cluster although the survivor had a part's record without its payload. It now goes on to the disk's return then, which supplies the payload.

## Cost

Three alternating runs on a loaded machine, with 3 nodes on tmpfs:

| | 0.3.0 | Now |
|---|---|---|
| Restore of 500 objects of 1,000 bytes | 0.81, 0.98, 1.24 s | 1.35, 1.99, 1.93 s |
| Restore of a multipart object of 64 MiB | 0.76, 0.97, 1.04 s | 0.79, 1.08, 1.17 s |
| Delete of an absent key in a restarted group | 0.31, 0.27, 0.27 ms | 0.41, 0.94, 0.37 ms |

## What stays open

- A quarantine has only the newest record of each key. If a lost history deleted an object, enabled versioning and then wrote the key, the delete is in no quarantine, and the object stays as the version `null`.
- Unfinished uploads, policies, CORS and lifecycle rules are not restored from a quarantine. Documents have nine replicas.
- A restore of etcd and of disks whose proofs still hold forks a group without a restart, so nothing marks its records. Absent keys are then conflicts, which `--create` restores, and an upload that is open again expires with its parts.
- A delete of an absent key that a node of release 0.3.0 has answered left no tombstone.
- Below cluster version 3 there are no batches, so S3 records wait for `finish-upgrade`.
