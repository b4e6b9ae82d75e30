# ffmpeg's last playlist was lost without any fault

**Found by** an independent model tester of the gateway's data paths. A model review of the documents named the clock step.

**Symptom.** 42 of 170 playlists of 290 KB ended stale, and every request got 200. In a versioned bucket, the last 54 to 567 of 4,000 puts timed out while the earlier ones applied. A step of the gateway's clock reordered running puts.

**Cause.** Puts were ordered by their last byte. The end of a body beyond the TCP window stays in the client's kernel until the gateway reads, so the gateway's scheduling chose the winner.
A versioned key commits about 60 puts a second, the earliest first, so every limit hit the newest. The kernel's timestamps were converted with the wall clock's offset at the time of the read.

**Fix.**

- A put's position is its request's first byte, and is known at its registration.
- The kernel gives unread bytes the timestamp of the latest segment that has joined them, so even the first read can be late for a large body. For a put of ffmpeg's kind the monotonic time of the accept counts instead: such a client opens its connections in order.
- `ArrivalClock` converts a timestamp with the offsets from before and after it, and takes the later result that is not in the future.
- Each commit of a key is progress for its newest put, and the limits on waiting requests spare that put while earlier ones exist.
- While memory or connections are scarce, a verified versioned put drops all but 4 of those that wait ahead of it. Otherwise a fast encoder would use up `--max-connections`, and the last put would be refused.

| Rejected | Why |
|---|---|
| The accept order for every first request | A pool opens its connections before it uses them |
| A fixed bound on the versioned queue | It fails concurrent puts that an idle gateway can serve |

**Cost.** In a versioned bucket, a slow put now gets `SlowDown` if one that began later commits first; before, it got the newer version. Each connection and each PUT or POST makes one more system call, and no read of a socket reads the clocks.
The gateway's CPU time for a put of 4 KiB was 66, 93 and 81 µs before, and 60, 88 and 60 µs after (alternating, on a loaded machine).
Of 12,000 versioned playlists in 3.3 s, 1,233 got a version, and the last one stayed.

**What remains.** If ffmpeg opens connections faster than the gateway can read them, `--max-connections` refuses the newest.

**Tests.** `tests/s3/test_newest_put.py`, `ArrivalClockTest` and `PutSequencerTest`. `test_put_that_begins_last_wins` replaces the test of the order by the last byte.
