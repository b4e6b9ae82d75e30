# Eviction gave a voter's payloads to another program

**Found by** an independent model tester of full disks, by reading.

**Symptom.** A program took each free block of a voter's file system, while 20 puts a second added 3.6 MB of records. The voter evicted 60 of its 100 objects of 300 kB in a minute. With short keys it evicted 2, since freed blocks first refill the reserve file.

**Cause.** The store evicted for as long as it was exhausted, whoever got the space.

**Fix.** Once its live bytes have fallen by three reserves and it is still exhausted, it pauses after each further loss, for 2 s and then twice as long each time, up to 68 minutes. No state shows whether that program has stopped; only another eviction does.
The pauses start again from 2 s once the store has had four reserves free. The same run then evicts 22 objects, in 3 of 3 runs.

**Rejected.** A fixed limit: a program that has grown once would end eviction for good.

**Cost.** During a pause the voter falls behind, and may [become log-only](voter-without-space-forms-no-pair.md). The change only removes steps of `spec/eviction.pml`.

**Test.** `tests/promises/test_eviction_beside_another_program.py`.
