# Uploads to an unavailable group blocked those of other groups

**Found by** an independent model tester of all promises.

**Symptom.** Behind 100 puts to a group without live voters, a put of 1 MiB waited for their whole timeout.

**Cause.** Each stuck chunk held its part of the shared window until its lease expired, one window every 3.2 s.

**Fix.** A group with an expired lease gets no other until one of its chunks arrives or their transfers end. Chunks without a holder, and those that are refused for lack of space or of the payload, hold no lease.

**Tests.** `tests/s3/test_stuck_uploads.py`, `TransferWindowTest.StalledGroupGetsNoLeaseUntilAChunkArrivesOrItsTransfersEnd`.
