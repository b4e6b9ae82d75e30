# Eviction and recovery copied large blobs back and forth

**Found by** an independent model tester of full disks.

**Symptom.** A full voter of 100 MB holds objects of 16 MB, and takes the records of 30 small puts a second for a minute. It pulled about 500 MB meanwhile, and then 73 to 284 MB in 30 s without any client request. With objects of 300 kB it pulled nothing.
In one of the tester's three runs, its log stayed at index 1,295 of 1,809, so it was no replica although it had 16 MB free half of the time.

**Cause.** The [eviction](full-voter-stops-puts.md) of a blob of over about 5/8 of the reserve makes the store's space normal. `PayloadRecovery` then pulls the oldest missing payload, which is that blob. It neither checks that the blob fits above the reserve, nor waits for the skipped records.
The store is exhausted again, and evicts again. Each round makes both holders read and sync the blob. The reserve is 1% of the disk, so this takes small disks or very large objects.

**Fix.** Recovery starts a blob only if the store keeps 3/4 of its reserve after it and after the blobs in flight. Garbage counts as free, apart from the 1/32 that collection may leave. A blob that does not fit stays missing until a later pass.
The tester also proposed to wait for the skipped records. That is not needed: they are finite, and a store that evicts no longer has space for what it has just evicted.

**The same tester's lead.** A stand-in pulled no payload while two targets were live, although a full one may have evicted it, which left one copy. A full target no longer counts there, as a dead one does not.

**Cost.** One sum over at most 128 transfers for each blob that recovery starts.

**Tests.** `tests/promises/test_eviction_of_large_blobs.py`, `TinyBlobEvictionTest.EvictedBlobIsPulledOnlyOnceItFits` and `EvictionTest.StandInPullsWhatAFullTargetHasEvicted`.
