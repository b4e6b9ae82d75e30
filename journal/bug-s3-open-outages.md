# Three S3 outages that remain open

**Found by** model testing of the S3 gateway. None loses data. These are analyses; no fix below was built.

| Symptom and test in `tests/s3` | Cause | Obstacle |
|---|---|---|
| The abort of an interrupted completion gives 507: `test_exhausted_disks.py` | Finishing the completion needs room for its list of parts | If the abort only released the upload, the completion's delayed write could replace the old object with deleted parts. Fencing it needs a native operation that changes a version and keeps the payload |
| Conditional puts starve a completion: `test_contended_completion.py` | The key must stay unchanged for a read and a synced write | A conditional put has seen the old object, so it cannot supersede the completion. Rivals would have to read an intent record and yield, in the object's own group |
| A paused gateway loses its download: `test_drain.py` | A node keeps a replaced blob for 10 s after its last read | A longer time only moves the limit. A fix needs pins that last as long as the reader's connection, which is a change of the protocol |
