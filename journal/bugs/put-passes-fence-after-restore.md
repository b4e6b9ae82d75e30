# After a restore of the site, a put passed the fence of a later change

**Found by** the model that fixed [the cached bucket](gateway-keeps-bucket-through-quick-restore.md), by reading. Reproduced with the product's gateways on the fake client.

**Symptom.** A gateway knew a fence of the abandoned history, and had the bucket in its cache. Another gateway, whose clock was behind, then enabled versioning. The first one overwrote an object without a version.
After a DeleteBucket in place of the enabling, it acknowledged a put into the deleted bucket.

**Cause.** A write required that the fence was at most the known value. The values of two histories have no order, so a raise after the restore could stay below it.

**Fix** (`BucketFences::RequireValue`). A write requires that its group's fence is absent, or equals a value that the gateway read before it read the bucket. Any raise changes that, whatever it writes.
A raise whose clock is behind takes a random step of up to 65,536, so that it does not repeat the abandoned value.

Equality had been [rejected](gateway-keeps-fences-through-restore.md), since an interrupted raise leaves groups with different values. Each thread therefore remembers up to 16,384 groups that have a lower value than the highest one.

| Rejected | Why |
|---|---|
| An enabling that waits until all caches have expired | It takes 10 s, and a put that the native client repeats through the restore has no bound |
| A gateway that raises a lower group to the known value | That value may be of the abandoned history, and would admit the writes of other gateways again |
| A record for each versioned bucket in each group | It can never be removed |

The fences of lifecycle rules keep the comparison: their writes also need a read of the rules that is at most a second old.

**Cost.** None while all groups agree. Otherwise one refused write and one lookup for each thread and lower group, and one call of `Locate`, which sends no request, for each write.

**Tests.** `RecordRollbackTest.*WithAHigherFence`, `BucketFenceTest.GroupThatARaiseHasMissedCostsOnlyOneRefusedWrite`.
