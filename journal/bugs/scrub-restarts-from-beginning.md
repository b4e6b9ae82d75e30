# The scrub did not continue after a restart

**Found by** an independent model tester of the store. A node that restarted every 20 s never repaired its last object.

**Cause.** Only checkpoints saved the cursor, and an idle store runs none.

**Fix.** Each step writes it to the file `scrub-cursor`, without a sync. Periodic checkpoints were tried first, but add runs to the index of every idle store.

**Test.** `DamageTest.ScrubOfIdleStoreContinuesAfterRestarts`. The original scenario now needs blobs over 1 MiB, since smaller ones are packed, and the faster scrub after damage ends its pass before the first restart.
