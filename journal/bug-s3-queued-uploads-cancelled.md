# Uploads beyond the memory budget got 503 early

**Found by** model testing of [bug-s3-healthy-uploads-cancelled.md](bug-s3-healthy-uploads-cancelled.md), on a saturated link.

**Cause.** The gateway took an overtaken request for one whose group is unavailable. But transfers take turns by chunks, and so do not end
in the order of their starts.

**Attempt.** It asks the client first. A request keeps its memory while each of its transfers has two voters that are up and not silent, and
none of its other operations is in a stalled lane.

**Still open.** The change is kept, since the test passed in 4 of 5 runs. In the other, 1 of 48 uploads got 500. The likely cause, not confirmed:
a saturated link also stalls the lane of a commit.

**Cost.** A slow transfer holds its memory until the request timeout, while others wait in turn.

**Test.** `tests/s3/test_upload_queue.py`. `test_stuck_uploads_and_downloads.py` shows that stuck uploads still yield.
