# An expiry released the blob of a missing record

**Found by** a model developer, by reading, and repeated in a unit test only.

**Cause.** A blob that becomes complete after its entry was applied is unused until recovery gives it to its record. A full or throttled node may not do that for minutes, and then asks for its release. That refusal names no key, so
`ApplyFirstEntry` found no user. The [earlier fix](late-expiry-releases-kept-blob.md) covered only kept blobs. The released copy had not counted toward the acknowledgement, but may be the last one by then.

**Fix.** A refusal without a key searches the group's missing records for the blob. With more than 1,024 of them it keeps the blob, which expires again.

**Cost.** An abandoned upload keeps its space while its group lacks over 1,024 payloads on that node.

**Test.** `PackTest.ExpiryReleasesOnlyTheBlobThatNoMissingRecordUses`. Without the search it fails, since the blob of the missing record is released.
