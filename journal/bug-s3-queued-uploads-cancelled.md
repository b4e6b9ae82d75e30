# Uploads beyond the memory budget got 503 early

**Found by** model testing of [bug-s3-healthy-uploads-cancelled.md](bug-s3-healthy-uploads-cancelled.md), on a saturated link.

**Cause.** The gateway took an overtaken request for one whose group is unavailable. But transfers take turns by chunks, and so do not end
in the order of their starts.

**First fix.** It asks the client first. A request keeps its memory while each of its transfers has two voters that are up and not silent, and
none of its other operations is in a stalled lane.

**Second fix.** One of 48 uploads still got 500, in 1 of 12 runs. I first suspected the lane of its commit, but the error named the check of
its bucket: a wait for a shared lookup is no client operation, so one look at the wrong moment cancelled the request. Now a request must
have gone without service for 2 s.

**Cost.** A slow transfer holds its memory until the request timeout, while others wait in turn. A stuck one yields up to 2 s later.

**Test.** `tests/s3/test_upload_queue.py`, `RequestWatchdogTest`. `test_stuck_uploads_and_downloads.py` shows that stuck uploads still yield.

The first workload of `test_upload_queue.py` shows the first fix, with the default request timeout. It had 120 s for a while, which is needless since the timeout restarts
while a transfer moves. That workload rarely shows the second fix, so the second one delays the network until every lookup outlasts the watchdog's
period: without the fix, 11 of its 12 slow puts failed.

**Still open.** With links of 1 Mbit/s and a one-way delay of 150 ms, overtaken puts of 1 MiB still lose their memory and get 503 or 500. A model tester reproduced that with 3 and with 6 concurrent puts.
A single put succeeded, and so did 3 while memory was not scarce. Their holders are probably silent for over 4 s, which has not been confirmed.
`tests/s3/test_upload_queue_on_slow_links.py` is expected to fail. No fix has been tried.
