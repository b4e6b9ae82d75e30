# Eviction and recovery copy large blobs back and forth (open)

**Found by** an independent model tester of full disks.

**Symptom.** A full voter of 100 MB holds objects of 16 MB, and takes the records of 30 small puts a second for a minute. It pulled about 500 MB meanwhile, and then 73 to 284 MB in 30 s without any client request. With objects of 300 kB it pulled nothing.
In one of the tester's three runs, its log stayed at index 1,295 of 1,809, so it was no replica although it had 16 MB free half of the time.

**Cause.** The [eviction](full-voter-stops-puts.md) of a blob of over about 5/8 of the reserve makes the store's space normal. `PayloadRecovery` then pulls the oldest missing payload, which is that blob. It neither checks that the blob fits above the reserve, nor waits for the skipped records.
The store is exhausted again, and evicts again. Each round makes both holders read and sync the blob. The reserve is 1% of the disk, so this takes small disks or very large objects.

**Why it is open.** No change was attempted. The tester proposes to pull a payload only if the store has no skip mark, and keeps 9/8 of its reserve afterwards.

**Test.** `tests/promises/test_eviction_of_large_blobs.py`.
