# One burst of writes kept a catch-up on a slow link from ever ending

**Found by** an independent model tester of the fix for busy groups, with keys of 2,000 bytes on a link of 10 Mbit/s.

**Cause.** That fix lets a page grow to 2 MiB, but a request still timed out after 1 s. The late page was dropped, and the repeated request got the same page, for ever.

**Fix.** The timeout doubles with each expiry, up to 8 s, and halves after a reply that took under a quarter of it. Accepting late replies alone was rejected, since the repeated pages would still fill the link.

**Test.** `tests/promises/test_catch_up_page_size.py`.
