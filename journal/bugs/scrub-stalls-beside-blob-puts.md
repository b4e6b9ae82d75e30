# The scrub stayed at a damaged blob while other blobs were stored

**Found by** an independent model tester of the core. With reads of 50 ms and a steady load of large puts, a damaged blob was not repaired within 20 s, and the pass did not advance.

**Cause.** A repair may replace a blob while a step reads it, so the scrub repeated each step with a suspect blob if any blob of the store had been completed meanwhile.

**Fix.** The store notes the latest completion in each of 4,096 slots, which the blob ID selects. A step is repeated only after a completion in the slot of one of its suspects.

**Cost.** 32 KiB of memory.

**Test.** `tests/promises/test_scrub_beside_blob_puts.py`.
