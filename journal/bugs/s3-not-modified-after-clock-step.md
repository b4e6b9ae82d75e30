# A replaced object was "not modified" after a clock step

**Found by** an independent model tester of the S3 gateway. After the nodes' clocks stepped back by 60 s, `If-Modified-Since` gave 304 for a
newer version.

**Cause.** Each version got the primary's wall clock, whatever the time of its predecessor.

**Fix.** For puts with the metadata entry `.time`, which the gateway sets, the primary never goes below the time of the key's previous put
or tombstone, and moves it to the next second at most once a second. One floor for the whole group would need no lookup, but a clock that is
briefly years ahead would then misdate every later object. A second for each put would let a hot key run away. The cost is a lookup for each
S3 put, 7 bytes for each object and 7 for its tombstone. A key whose tombstone has been purged, or whose primary runs the previous release,
starts from the clock.

**Test.** `tests/s3/test_clock_step.py`, `ModificationClockTest`.
