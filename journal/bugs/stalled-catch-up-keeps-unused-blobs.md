# A voter that unused blobs had filled never caught up

**Found by** an independent model tester of the core. While two voters were down, each failed put left a blob on the third. It was still full and behind 390 s after their return (P9, P18).

**Cause.** Its catch-up skipped records for lack of space. A member in a catch-up asked for no release of a blob, and would not have applied that entry.

**Fix.** A catch-up that only waits for space asks for releases, and frees a blob when a page has the tombstone of its release. Four conditions keep a used blob:

| Condition | Reason |
|---|---|
| No record is skipped whose blob the store holds | The store must know that the blob is in use |
| The blob was complete at the first skip of the pass | Its record may otherwise have been skipped |
| The source has applied the tombstone | Past that index, the source may itself lack the put |
| No unapplied entry of the member uses the blob | `declare-lost` would commit that entry. The first version lacked this, and an independent model tester showed the loss. |

Blobs that no client has discarded expire after 5 minutes, so in 4 of 8 runs the voter followed the log but was complete only then.

**A second case.** A release must commit. If another voter failed first, that needed the full one, and the group committed nothing. The same tester found this (`tests/promises/test_unused_blobs_beside_down_voter.py`).
We had thought that without a commit a later write could use the freed blob. That is wrong for a blob that its client has discarded: `UploadOperation` sends either the discard or the write, also in release 34df209.
A node now deletes such a blob at once, as it did an incomplete one. The test failed in 4 of 8 runs before, and in 0 of 8 after. The blobs of a client that crashes, or whose write times out, still need a committed release.
`tests/promises/test_blobs_of_crashed_clients.py` failed until [such a voter could form a pair](voter-without-space-forms-no-pair.md): after 96 killed puts of 500 KB on a store of 32 MiB, the group committed nothing in 4 of 4 runs, and after 16 it went on. Writes that time out have no test.
The voter must be down for the later puts. While it was up, some of them were refused for lack of space.

**Open.** Another such tester found that the last condition also keeps the blob of a discarded entry, which only the end of the catch-up drops. That replica stays behind, which is less harmful than the loss;
`tests/promises/test_truncated_blob_of_own_tail.py` is expected to fail. The quarantine keeps that blob for a week, since after a fork it may be the last copy of an acknowledged write.
The blob and the records do not fit together, so only a move of the version to another node's quarantine could end this. That has not been built.

**Also open.** Expiry times are only in memory, so a node that restarts within every 5 minutes asks for no release. In one run by a model tester, a node that restarted every 3 minutes still had its unused blobs
after 6 minutes, and one that kept running had none. `tests/promises/test_blob_expiry_with_restarts.py` is expected to fail. No fix has been tried.

**Cost.** A full member stores one record beyond its write limit for each used blob that it holds.

**Test.** `test_voter_at_its_write_limit_frees_blobs_and_catches_up` in `tests/promises/test_full_voter_with_unused_blobs.py`, and the long scenario `tests/promises/test_released_blob_of_own_tail.py`.
