# Expired completion records delayed the sweeper on full disks

**Found by** an independent model tester of the clients. Behind 600 such records, the parts of a deleted object stayed for over 30 s.

**Cause.** The sweeper moves each to `.s3/r/` with a put, which full disks refuse only after 4 s, in every pass.

**Fix.** After the first refusal the pass leaves the other records where they are; they answer a repeated completion there too. The put does
not get the reclaim entry, because it frees nothing and would use up the allowance that aborts and DeleteBucket need.

**Cost.** A pass on full disks may still wait 4 s once.

**Test.** `tests/s3/test_sweep_of_results_on_full_disks.py`. Its setup failed in 1 of 55 runs, because of [a bug of the client](last-puts-of-a-fill-time-out.md).
