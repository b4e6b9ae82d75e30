# The result of a copy had the gateway's time

**Found by** an independent model tester of the clients. With the nodes' clocks 10 s behind, `If-Modified-Since` with the time of a
CopyObjectResult gave 304 for a replacement. Without a fault that time could differ from the object's by a second.

**Cause.** The gateway reported its own clock, since the reply to a write has no time.

**Fix.** It reads the record that it wrote, for parts too. If that has another version or cannot be read, the result has no `LastModified`.

**Cost.** One more read for each copy.

**Test.** `tests/s3/test_copy_result_time.py`.
