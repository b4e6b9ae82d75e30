# One lost append made a primary send its tail again and again

**Found by** the simulator, as a livelock of seed 20641040: 300,000 appends to one follower within a simulated millisecond.

**Cause.** A follower rejects every append after a lost one. The primary answered each rejection by sending its whole tail again, and with further losses each of those caused as many rejections.
The tail had grown to 400 entries through a second bug: a member's request to release a blob appended another release each time, because the result table keeps only the blob's first entry.

**Fix.** After a rewind the primary ignores, for one resend interval, rejections from a log that has not grown. It appends no release while one of that blob is uncommitted.

**Test.** `RetransmissionTest` counts the entries that one lost append costs.
