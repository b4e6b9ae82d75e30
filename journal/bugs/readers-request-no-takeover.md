# Without etcd, listings and change streams waited for a takeover that nobody requested

**Found by** an independent model tester of the core. With etcd down, `ls` gave code 4 beside a primary that had restarted and could not boot, or that ignored its peers. `changes` gave code 4 if a primary crashed within 3 s of its group's last write.

**Cause.** A listing asked for a takeover only after unanswered pings, and such a primary answers them. The feed never asked, although it waits for entries that only a primary can declare committed.

**Fix.** A listing also sends the hint once a refusal comes 100 ms or more after its first attempt. An outdated row is corrected sooner, and the third voter's probe still decides.
A follower with unapplied entries sends the hint in each sweep, if it has no connection to the primary, or has had no append for 5 s. It cannot know earlier whether a silent primary has failed or only delays its commit notice.

| Rejected | Why |
|---|---|
| A hint from every listing that is late | A node delays listings on purpose, and a false takeover restarts the scan |
| A hint from the change stream | Its map lacks the ballots, so it may name a former primary. Index servers and lifecycle would each need the same. |

**Cost.** One lookup of a connection in each sweep of a follower with a tail. Without monitors, a stream waits up to 1 s after a crash, and 6 s beside a silent primary.

**Test.** `tests/promises/test_readers_without_etcd.py`.
