# A drain cut a download and failed an upload

**Found by** an independent model tester of the S3 gateway. The download of a replaced object ended after 4 of 60 MB, and a put got 503 in
the middle of its body.

**Cause.** New members copy only current versions, former ones deleted the group at once, and the client asked only the members of the
current row. An upload stayed with the voters that it had started with.

**Fix.** A download also asks the holders that it started with, and those delete the group only 10 s after the last read of a blob, or at
once if they are short of space. So a drained node frees its space that much later. A gateway that pauses for over 10 s still loses a
replaced single-part version; only an unbounded retention would prevent that. Uploads move to new voters.

**Test.** `tests/s3/test_drain.py`, `tests/s3/test_slow_transfers.py`.
