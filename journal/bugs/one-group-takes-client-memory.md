# One group, or open downloads, took a client's shares of memory

**Found by** earlier model testers, as three known issues.

| Symptom | Cause | Fix |
|---|---|---|
| Puts that waited for an unavailable group made the client refuse those of others | A full queue gave up a request of the common queue, or of the lane that had grown last | The stalled lanes pay first, if lanes hold most of the memory |
| Stalled large gets blocked all others | They kept their buffers until their timeout | A get whose voters are all down or silent frees its buffer if another waits, and starts again when bytes arrive |
| Hundreds of open downloads exhausted the memory | The first chunk had no reservation | After 10 ms without a `Read` it counts as read ahead, and without room it is fetched again |

**Cost.** The get that yields loses its progress. Gets of 4 MiB are [as fast as before](../one-load-controller.md#results). An open download of an inline object still holds its bytes, since nodes do not keep those once they are replaced.

**Tests.** `tests/cluster/test_client_memory_shares.py`.
