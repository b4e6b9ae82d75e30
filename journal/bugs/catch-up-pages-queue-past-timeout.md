# The catch-ups of 12 groups never ended on a slow link

**Found by** an independent model tester of the core, with a link of 10 Mbit/s and one burst of 3,000 overwrites. No group was clean after 110 s (P7, P18).

**Cause.** The fix in [catch-up-page-outgrows-timeout.md](catch-up-page-outgrows-timeout.md) stops doubling the timeout at 8 s, but the enlarged pages of 12 groups take 20 s. Each repetition queued behind the late pages.

**Fix.** After one timeout, a catch-up waits for its page for as long as bytes of a bulk message arrive from the source, at most 60 s. The same case is now clean in about 35 s.

An independent model tester showed that the first version took the payloads of other groups for its own lost page, so that puts timed out after a further failure. The connection keeps the order, so the reply to any later request now ends the wait.

**Cost.** A request that is dropped directly after a timeout is repeated later, while uploads that the source forwards saturate the link and no later request is answered.

**Tests.** `SlowLinkTest`, and the case with 12 groups in `tests/promises/test_catch_up_page_size.py`, which is long and needs `KASKADE_PROMISE_ROUNDS`.
