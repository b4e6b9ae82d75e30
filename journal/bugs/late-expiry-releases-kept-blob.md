# A late expiry deletes a kept blob

**Found by** an independent model tester, by reading.

**Symptom.** On real processes, with the monitors down, one voter ignored its peers during a large put. One block then became unreadable on the other two. After 5 minutes the first voter
was killed and the block became readable again, but the object did not. With the fix it returns.

**Cause.** A voter that holds a blob but never gets its entry asks for its release after 5 minutes. The refusal entry names the blob and no key. `ApplyFirstEntry` looked for the blob's user under that empty key, found none, and released the
[kept](../../docs/formats.md#kept-payloads) blob of a missing record.

**Fix.** An entry that replaces no record never releases a kept blob. Only the replacement or erasure of its record does.

**Test.** `PackTest.LateExpiryDoesNotReleaseAKeptBlob`.
