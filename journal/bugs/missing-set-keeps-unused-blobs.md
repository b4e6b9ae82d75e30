# A voter with many missing payloads freed no unused blob

**Found by** an independent model tester of the core. Failed puts had filled a follower with unused blobs. It applied their releases, kept 313 MB beside peers with 7 MB, and never became a complete copy.

**Cause.** A release must spare a blob that a missing record names. Above 1,024 missing records that search was too long for one step, so the blob stayed. A full node pulls no payload, so that count never fell.

**Fix.** The blob is released at once, but removed only after a background pass over the missing records. One that a record names becomes a kept blob, which is verified and used again. A start makes the same search.
An earlier build may have used such a blob after its refusal, so a replayed record undoes the release.

**Rejected.** Deferring the release itself would let the member confirm a blob that it is about to delete.

**Cost.** Such releases start a pass over all missing records, with pauses of 1 s to 1 minute.

**Tests.** `SalvageTest.RefusalBesideManyMissingRecordsFreesOnlyABlobThatNoneUses`, and the case `large_missing_set` in `tests/promises/test_full_voter_with_unused_blobs.py`.
The replay of an earlier build's journal has only `SalvageTest.ReplayKeepsABlobThatAnEarlierBuildUsedAfterItsRefusal`. Releases 0244dab and fda548c free such a blob at its refusal, so a test on real processes needs a build
from between 5f65a20 and 8731111. By reading, that build must also hold a complete blob whose record stays missing for the 5 minutes of `blob_expiry`, beside over 1,024 other missing records.
