# On slow links a client sent each chunk over 10 times

**Found by** a model developer's test of the gateway's memory. On nodes with links of 1 Mbit/s, three puts of 1 MiB took over 2 minutes, or were cancelled as stuck.

**Cause.** Socket buffers took the chunks at once, so the client saw no moving bytes. A trace of its sends showed three guesses, each of which repeated the whole window:

| Guess | Fix |
|---|---|
| An overdue chunk is lost | The client sends a barrier behind it: a size query that waits for no disk. It repeats the chunk only once that is answered. Until then the upload counts as being served, if the node answers pings. |
| The forwarder is the slow node. Each became that in turn, 4 times in 2 s. | The same chunks bypass a second forwarder only if that is silent for 2 s |
| A forwarded chunk that takes 950 ms does not arrive. After 1.2 s of direct chunks the path was tried again. | A hop gets twice the time of the first hop, without a limit. The path returns only after the repeated chunks have arrived. |

The lag timeout keeps its limit, since it also finds hung disks.

**Failed attempt.** With the barrier alone, each chunk was still sent 5 to 10 times.

**Cost.** A chunk that is lost without a disconnect is repeated one round trip and one lag timeout later. The three puts now take about 50 s, and each chunk is sent 1 to 3 times.

**Tests.** `ForwardingTest.ChunksBehindASlowLinkAreRepeatedAtMostOnce`, and `tests/s3/test_upload_queue_on_slow_links.py`.
