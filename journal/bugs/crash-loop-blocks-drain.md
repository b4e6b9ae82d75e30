# A rack in a crash loop blocked drains, evictions and voter changes

**Found by** an independent model tester of scenarios from public bug reports: in 45 s no group moved.

**Cause.** Each epoch postponed the background changes by 200 ms, without a bound.

**Fix.** They are postponed by 2 s at most, and then share an epoch with a failure if they must. The same drain takes 4 s.

**Test.** `BackgroundPolicyTest.CrashLoopPostponesADrainOnlyBriefly`.
