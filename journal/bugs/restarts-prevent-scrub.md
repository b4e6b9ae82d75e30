# A node that restarted often never scrubbed

**Found by** an independent model tester of replication. With a restart every 4 minutes, a flipped byte remained.

**Cause.** The scrubs of payloads, the index and the headers each set their first pass 10 minutes after the start of the process.

**Fix.** All three count from the start of the last payload pass, which `scrub-cursor` already held. A store without that time, or with one in the future, stores that of its start 30 s later.
The end of the last pass would not do: a large store is always within a pass, so its index would still never be read.

**Cost.** After a long stop, a pass begins 30 s after the start instead of 10 minutes. No format changes.

**Test.** `tests/promises/test_scrub_with_restarts.py`.
