# Eviction ignored racks, and never asked twice

**Found by** an independent model tester of full disks, who reviewed [the new rule](full-voter-stops-puts.md) before any release had it.

## The only copy outside a rack

**Symptom.** In a cluster of two racks, the lone voter of one filled up, and the other rack was then destroyed. 14 of 55 clips that had had three copies were lost.

**Cause.** The rule and its model count holders, and know no failure domains. With three racks that is enough.

**Fix.** A target evicts nothing if the two others share a rack or a host that it is not in. That only removes steps of the model. Such a voter falls behind instead, as one does that has nothing left to evict.

**Test.** `EvictionTest.OnlyCopyOutsideARackOrAHostIsKept`.

## Payloads that were not confirmed

**Symptom.** A voter filled up while another refilled a replaced disk. It evicted nothing, even after that refill, and fell behind. One more failure then stopped the group.

**Cause.** The cursor passed every payload that it had asked for, and returned only once the store had space.

**Fix.** The next pass starts at the first payload that this one had to keep. Restarting from the group's first record would read all evicted records every second.

**Failed attempt.** That alone repeated the whole pass every second. A further independent model tester saw the only complete holder read 397 MB/s in an idle cluster. A batch that evicts nothing now costs a whole sweep, and ends its group's turn.

**Cost.** While a holder lacks payloads, the other one reads one batch a second in vain: half a reserve, and at most 64 MiB.

**Tests.** `EvictionTest.UnconfirmedPayloadIsEvictedOnceBothTargetsHoldIt` and `UnconfirmedPayloadsAreRequestedOneBatchInEachSweep`.
