# KaskadeGatewayErrors was silent while clients gave up

**Found by** an independent model tester, as a lead. If S3 clients have a shorter timeout than the gateway's 50 s, every request for an unavailable group ends as status 499.

**Cause.** The rule counted only 500 and 503.

**Fix.** It counts 499 too. A request gets that status only if its client leaves before the response starts, after it has waited for the cluster for half a second.
A viewer that leaves during a download counts as 200 or 206.

**Cost.** The alert also fires if over 1% of the requests are that slow and are abandoned for another reason.

**Test.** `test_abandoned_requests_fire_the_error_alert` in `tests/s3/test_waiting_requests.py`.
