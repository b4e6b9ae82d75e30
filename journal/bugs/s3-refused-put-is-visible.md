# A refused put failed the conditions of others

**Found by** an independent model tester of all promises. A put that lost against DeleteBucket caused a 412 and BucketNotEmpty.

**Cause.** Only reads checked the bucket after seeing an object.

**Fix.** Every request does: [s3-completion.md](../s3-completion.md).

**Test.** `ConcurrencyTest.NoAnswerRevealsAnObjectOfADeletedBucket`, and the simulator, which checks errors too.
