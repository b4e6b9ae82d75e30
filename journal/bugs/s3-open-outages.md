# Two S3 outages that remain open

**Found by** model testing of the S3 gateway. None loses data. These are analyses; no fix below was built.

| Symptom and test in `tests/s3` | Cause | Obstacle |
|---|---|---|
| The abort of an interrupted completion gives 507: `test_exhausted_disks.py` | Finishing the completion needs room for its list of parts | If the abort only released the upload, the completion's delayed write could replace the old object with deleted parts. Fencing it needs a native operation that changes a version and keeps the payload |
| A paused gateway loses its download: `test_drain.py` | A node keeps a replaced blob for 10 s after its last read | A longer time only moves the limit. A fix needs pins that last as long as the reader's connection, which is a change of the protocol |
