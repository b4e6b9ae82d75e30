# Uploads beyond the memory budget got 503 early

**Found by** model testing of [s3-healthy-uploads-cancelled.md](s3-healthy-uploads-cancelled.md), on a saturated link.

**Cause.** The gateway took an overtaken request for one whose group is unavailable. But transfers take turns by chunks, and so do not end
in the order of their starts.

**First fix.** It asks the client first. A request keeps its memory while each of its transfers has two voters that are up and not silent, and
none of its other operations is in a stalled lane.

**Second fix.** One of 48 uploads still got 500, in 1 of 12 runs. I first suspected the lane of its commit, but the error named the check of
its bucket: a wait for a shared lookup is no client operation, so one look at the wrong moment cancelled the request. Now a request must
have gone without service for 2 s.

**Third fix.** In one CI run, 8 of 22 puts got 500 in their commits. With that test's network delay of 150 ms a commit takes 2.1 to 3 s. Its lease ends
after 400 ms, which stalls its lane, and a write in a stalled lane did not count as being served. So the test passed by a few hundred milliseconds. A cancelled commit
leaves the lane stalled, so the next ones had only the margin of 2 s and failed too. With a delay of 300 ms, all 12 slow puts failed in both runs.
Now the commit of a blob also counts as being served while two voters answer, for 3.6 s after its start or after their latest replies to chunks.

**Fourth fix.** With a delay of 400 ms, 1 of 24 puts got 500 in the check of its bucket, which had no service for over 2 s; with 600 ms, 9 of 24 did. That limit is now 20 times
the latency of a read if that is more, and at most 20 s. On a slow network a stuck request yields that much later. A first attempt freed a put's memory after its commit instead;
in 1 of 8 runs with 600 ms the commits themselves were then cancelled.

**Cost.** A slow transfer holds its memory until the request timeout, while others wait in turn. A stuck one yields up to 2 s later.
A stuck commit whose voters still answer yields up to 3.6 s later, and up to about a minute later while they keep answering the chunks of other transfers.

**Test.** `tests/s3/test_upload_queue.py`, `RequestWatchdogTest`. `test_stuck_uploads_and_downloads.py` shows that stuck uploads still yield.

The first workload of `test_upload_queue.py` shows the first fix, with the default request timeout. It had 120 s for a while, which is needless since the timeout restarts
while a transfer moves. That workload rarely shows the second fix, so the second one delays the network until every lookup outlasts the watchdog's
period: without the fix, 11 of its 12 slow puts failed. Its variant with a delay of 250 ms, which needs `KASKADE_PROMISE_ROUNDS`, and `BlobCommitTest` show the third fix. The variant with 600 ms shows the fourth.

**Still open.** With links of 1 Mbit/s and a one-way delay of 150 ms, overtaken puts of 1 MiB still lose their memory and get 503 or 500. A model tester reproduced that with 3 and with 6 concurrent puts.
A single put succeeded, and so did 3 while memory was not scarce. A trace showed that their holders answer pings, but that
fewer than two answer a chunk within the timeout of `UploadOperation::IsBeingServed`, as with [hung disks](s3-uploads-to-hung-disks.md).
`tests/s3/test_upload_queue_on_slow_links.py` is expected to fail. No fix has been tried.
