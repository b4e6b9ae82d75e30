# ffmpeg still lost its last playlist, in two ways

**Found by** an independent model tester of the clients and connectors.

| Symptom | Cause | Fix |
|---|---|---|
| With `-http_persistent 1`, 2 of 20 pipelined puts were stored | ffmpeg had closed, so the second response failed, and the gateway dropped the requests that it had received | After a request that needs no client, a failed response ends only the sending |
| With 10% packet loss, 43 of 200 playlists ended stale | The header of an earlier connection was retransmitted after the last put had committed | The gateway remembers when the connection of each key's last such put was opened, and refuses an older one with `SlowDown` |

**Failed attempt.** The later put first waited for the headers of its host's earlier connections, for up to 4 s. An independent model tester of the fixes opened one idle connection:
the waiting puts then used up `--max-connections`, and the newest playlists were the refused ones.

**Still open.** Another such tester lost a handshake's last ACK and the packets after it, so the earlier connection was accepted last: 42 of 600 playlists were stale at 25% loss, and 1 of 400 at 10%.
The kernel does not report the time of a SYN. Dating a connection back by its first round trip, if that took 100 ms or more, only halved the count (7 of 200), probably since tail loss probes come sooner.
Dating all of them back would reorder connections that are accepted in one batch, without any loss. So that was undone.

**Rejected:** superseding a late put whose connection is older than a committed one. A client that opens connections in advance would lose an acknowledged put that it sent after the other had ended.

**Cost.** Up to 6 MiB. A client that sends a chunked put without `Expect` on a connection that it opened before another such put of that key must repeat it once.

**What no gateway can fix.** When ffmpeg closes a socket with unread responses, its kernel discards the bytes that it has not sent.

**Tests.** `tests/s3/test_put_order_without_responses.py`.
