# A former member that postponed its release was no longer a source

**Found by** CI, in `tests/promises/test_relay_on_slow_link.py`. Gets of blobs that only a former member held exited with 8 after about 10 s, although that node was up and sending (P25).

**Cause.** The primary knows of a former member's copy only from its release requests, and forgets it after 5 sweeps. To keep its copy for a transfer, the member stopped those requests for 10 s.
Since the fix in [drain-ends-idle-upload.md](drain-ends-idle-upload.md), a node's read of an unused blob counts as such a transfer. A member that died before the commit notice of a put holds that blob as unused,
so the relayed reads themselves stopped the requests. The primary then answered that the payload is missing, and 4 s later the client reported a loss.

**Fix.** The member sends the request in every sweep, and ignores the confirmation while a transfer uses its copy.

**Cost.** During such a transfer, the primary of a complete group confirms its term once per sweep for each former member.

**Test.** `test_primary_keeps_relaying_while_the_former_member_postpones_its_release` in `tests/promises/test_relay_on_slow_link.py`. It reaches the bug only if the member is killed within 3 s of the put.
