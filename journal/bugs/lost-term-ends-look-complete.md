# A change stream reported a loss in an intact group

**Found by** the simulator, seed 1001040854.

**Symptom.** Two groups had `has_forked` for a cursor whose last request their ancestor had committed. The first guess was the split, but the children had inherited all that there was.

**Cause.** Damage to a node's index had removed the local record with the group's term ends, and left the group intact. Without that record a node asks its result horizon whether any result has expired, and takes 0 for "none".
The release of a blob has no timestamp, so a group whose expired results were all releases still had the horizon 0. Its one remaining result then passed for the whole history, and catch-ups spread that to the other voters.
Rule Q reads the same list, and a last page's horizon directly, so it could have called a committed version a fork.

[An earlier fix](../witness-file.md) had met the same wrong assumption, and only made the saved record take precedence.

**Fix.** Dropping any result raises the horizon to at least 1 µs, so 0 means what its readers assume. Without the record, older requests are now unknown instead of absent.

**Test.** `FeedHistoryTest.VoterThatHasLostItsTermEndsReportsNoFork`.
