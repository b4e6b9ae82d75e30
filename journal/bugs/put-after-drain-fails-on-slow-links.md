# A put that ends after a drain failed on links of 3 Mbit/s

**Found by** a model developer who repeated the slow-link tests on a loaded machine. The put ends before its timeout with "no voter holds the uploaded payload; not applied".
It failed in 2 of 6 runs without the fix in [put-outlasts-timeout-without-quorum.md](put-outlasts-timeout-without-quorum.md), and in 4 of 8 with it. Nothing is lost.

**Cause,** by reading only. The primary reports the blob as missing if the voters' requests for a chunk are late, and the client gives up if no copy grows within 4 s of that.

**Fix.** The upload [copies the blob before its write starts](put-waits-for-failed-holder.md).

**Test.** The variant with 8 MiB in `tests/cluster/test_put_after_drain_on_slow_links.py`.
