# ffmpeg still lost its last playlist, in two ways

**Found by** an independent model tester of the clients and connectors.

| Symptom | Cause | Fix |
|---|---|---|
| With `-http_persistent 1`, 2 of 20 pipelined puts were stored | ffmpeg had closed, so the second response failed, and the gateway dropped the requests that it had received | After a request that needs no client, a failed response ends only the sending |
| With 10% packet loss, 43 of 200 playlists ended stale | The header of an earlier connection was retransmitted after the last put had committed | That put waits for the headers of its host's earlier connections |

The wait ends when such a connection is 4 s old. That timer stands for a state that the gateway cannot know: whether a silent connection is idle, or its packets are lost.

**Rejected:** superseding a late put whose connection is older than a committed one. A client that opens connections in advance would lose an acknowledged put that it sent after the other had ended.

**Cost.** The first put of a connection, if chunked and without `Expect`, waits up to 4 s if its host has just opened a connection that it leaves unused.

**What no gateway can fix.** When ffmpeg closes a socket with unread responses, its kernel discards the bytes that it has not sent.

**Tests.** `tests/s3/test_put_order_without_responses.py`.
