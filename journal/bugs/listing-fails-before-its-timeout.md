# Listings and DeleteBucket failed long before their timeout

**Found by** an independent model tester of the clients.

**Symptom.** While one group was unavailable, `ls` exited with code 4 and S3 listings got 503 within 5 s, although other requests outlast such an outage for 60 or 50 s. A client that was cut off from one
node got the same error in a healthy cluster, if a relayed reply took over 2.5 s.

**Cause.** `ListOperation` gave up on a group after 2.5 s of refusals or silence. That was deliberate, so that the error could name the group, but no such limit tells an outage from a slow reply.

**Fix.** The limit is gone. A failing stream is still split by group, and the timeout names the group. The primary's silence no longer splits a relayed stream, since that discarded the reply.
Scaling the limit by the fastest reply had [failed](client-cut-from-primary.md).

An independent model tester of this fix found two regressions during an outage:

- Ten waiting listings filled their share of a gateway's memory, and ListBuckets waited behind them for 50 s. It now reserves by its number of buckets, in the classes of ordinary requests.
- Each answered ListBuckets left its native listing running for 50 s. At 100 a second they used up the gateway's thread, and gets of available groups hung. That listing is now cancelled.
  A waiting listing also asks for rows less often as it ages, and scans its streams again only if a primary has changed.

**Cost.** During a long outage a listing waits for its whole timeout, as in 0244dab, and holds its share of a gateway's memory meanwhile.

**Tests.** `tests/s3/test_listing_during_outage.py`, `tests/s3/test_list_buckets_beside_waiting_listings.py`, `tests/cluster/test_relayed_listing_with_delay.py`, `ListTest.OutlastsAnOutageThatEndsBeforeItsTimeout`.
