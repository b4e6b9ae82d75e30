# A deleted lifecycle rule went on deleting

**Found by** an independent model tester of the gateway's data paths.

**Symptom.** 40 to 50 objects got delete markers up to 18 s after DeleteBucketLifecycle had returned.

**Cause.** An action read the rules once, and then waited for any time: for copies to the version `null`, for a listing, for an unavailable group, or in a paused process.

**Fix.** Every write of the four actions goes through `RulePermission`. A change of the rules raises a fence in every group, and the write requires the value that its gateway knew before it last read the rules.
The fences are separate from those of the buckets, since a streamed put that meets a raised fence fails.

A change cannot reach an unavailable group. Failing it would keep an operator from stopping a mistaken rule during an outage, so it returns after 2 s. For that case a write starts only after a recent read of the rules,
and is cancelled if a read during its retries finds another revision. An attempt that is already in the socket buffer of a paused node can still apply; it started before the change.

**Cost.** A change of the rules writes once to each group: with 48 groups and 8 ms syncs it took 53 to 55 ms instead of 23 to 31. One gateway expired 14,100 to 14,800 objects a second instead of 15,400 to 15,600 (three alternating runs on two cores of a busy machine).

**Tests.** `test_delayed_deletes.py`, whose last case fails without the fix, and two cases of `BucketLifecycleTest`. The S3 simulator takes a write without the fence for that of a request, and so fails if an action omits it.
