# The order of overlapping puts

ffmpeg rewrites an HLS playlist after each segment, each time on a new connection, and waits for no response. With 8 ms
syncs, 13 of 26 playlists ended stale. That is linearizable, since the puts overlap, and useless.

The order by the last byte, described here, has since been [replaced by that of the first](bugs/last-playlist-is-lost.md).

## What "earlier" means

Two connections land on two threads, and a put reads its body only after the lookup of its bucket. So the order in which
handlers see the ends of bodies is not the order in which those arrived.

| Clock | Result |
|---|---|
| The order of accepts or headers | A slow upload that ends last would lose against a put that ended before it |
| When the handler reads the last byte, or when epoll reports it | ffmpeg's puts are under a millisecond apart, and a thread of a loaded machine wakes later than that |
| `tcpi_last_data_recv` | Counts in jiffies |
| One thread for each client address | Gives the order, and puts all traffic of a proxy on one core |
| `SO_TIMESTAMPNS` of the last read (chosen) | The kernel's time of arrival, however late it is read. TLS needs a BIO of our own to get it |

## Applying the order

A queue for each key would limit a hot key to one put for each commit. Instead the latest waiting put commits, and its
success answers all earlier ones: any number of waiting puts cost one commit. It also means that a put never waits for another's
body. A put waits for at most the running commit and one more, so the latency of a contended key can double.

The kernel's time is a wall clock. The first design remembered the time of each key's last commit, and skipped any put that was
older; a step of the clock would then have lost an acknowledged write. Now a put is skipped only if the gateway had registered it before the
later commit began, which makes the skip linearizable with no clock. A wrong time can only misorder puts that overlap.

That leaves a put whose thread has not even read its header when a later one commits. To close it, the later put visits
every thread before it commits. That costs a wake-up of each, so only puts in ffmpeg's style pay it: chunked, without `Expect`, and
the first on their connection.

Conditional puts, copies and completions are not ordered. A condition says by itself what it may replace.

## What failed

The watchdog takes memory from requests that wait for an unavailable group, and took a put that waited for its turn for
one: 10 of 12 puts of one key failed on a slow link. Counting every waiter as served would let a hung key hold memory for 2 s for
each of its puts. A waiter now has the state of the put that it waits for.

With the change, 0 of 10 playlists were stale in the same setup, on a loaded machine. The rate of one contended key was not measured.

## An independent test

No acknowledged put was lost. A put registers only if it is unconditional, takes its turn only after its body is verified, and supersedes others only after its commit and the check of its bucket.
`test_put_order.py` has a later put with a wrong digest, a failed condition, too much metadata, and a commit that times out. `test_overtaken_puts_are_linearizable` checks a history of one key on 4 threads while the gateway is killed.

That history did *not* catch a mutant that supersedes before the commit: the committing put's outcome is unknown, so the checker may apply it. The test of the timeout catches it.
