# A peer's release deleted a blob before the quarantine had copied it

**Found by** reading, and then reproduced by `BlobWriteTest.ReleaseSparesABlobThatTheQuarantineHasYetToCopy`.

**Cause.** A truncation cannot wait, so the quarantine copies a truncated put's blob later, from its group. The member itself requested no release meanwhile, but it applied those of others. That is the usual order:
the other voters hold the same blob without the entry, and release it after 5 minutes. One append then truncates the put on the returning node, and commits that release. The disk store keeps a released blob readable
for some seconds, so a full disk, a crash or a backlog of copies lost the payload. After a fork, it may be the last copy of an acknowledged write.

| Option | Verdict |
|---|---|
| Stop applying entries until the copy is complete | A full disk would stop the member for a week |
| Have the primary ask all voters before a release | The holder is down then |
| Store the refusal as a no-op | Two logs would differ at one position |
| Link the blob into the quarantine | A new operation, and claims between unrelated groups |
| **Apply the refusal, and keep the blob as an unused one** | Chosen. The member requests another release once it has the copy. |

The journal's apply operation has a flag `missing`, which meant nothing for a refusal. It now records this choice, so that a replay repeats it. A catch-up without space, which frees a blob on seeing the
tombstone of its release, makes the same check [`release_blob_before_quarantine`].
