# The relay answered only one of a gateway's concurrent gets

**Found by** an independent model tester of the latest fixes. Only a former member held an object, and 105 of 512 gets through one gateway ended with 503 (P23, P36).

**Cause.** [The fix for slow links](relay-floods-slow-link.md) took each request of a client for the same bytes for a repetition, and kept only the latest tag.

**Fix.** A pending read keeps the requests of all clients for its bytes, and answers each. Beyond 1,024 it refuses the oldest as overloaded.

**Cost.** A true repetition gets a reply too, on the client's link. The holder still sends the bytes once.

**Test.** `tests/s3/test_relay_of_concurrent_gets.py`, which is the finder's script.
