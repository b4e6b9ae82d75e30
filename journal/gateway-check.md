# An independent check of the cache, versioning and shared MD5 lanes

These mechanisms had only their authors' tests. This check read their code and ran them on real processes, with 4 to 6 nodes and gateways of up to 4 threads. It found no lost write, wrong byte, crash or hang.

"Faults" are kills, power losses and pauses of one node at a time, kills of the cluster's own gateway, and forced splits of all groups. Only the versioning tests have clients on that gateway.

| Target | Test in `tests/s3` | What ran |
|---|---|---|
| Stale or wrong cached bytes | `test_cache_under_load.py` | 4 runs on two gateways with caches of 4 and 16 MiB, 2 of them with faults. Three were counted: 29,042 reads beside 246 writes, of which a fifth reset the connection. The others were compared with the writes that they could see. |
| Pages that a socket still references, disconnects, access checks, a re-created bucket | The same | 40 unread responses through evictions, and 400 early disconnects |
| Lost or resurrected versions, collected parts | `test_versioning_under_faults.py` | 8 rounds of 8 writers on one key at a time, with about 4,000 requests each. In 3 of them the faults were isolation and the power loss of 2 or all 4 nodes, which the committed test does not inject. |
| Expiry of the current state | The same | 3,686 writes with faults, beside noncurrent and marker expiry with days of 1 s |
| ListObjectVersions | `test_version_listing_model.py` | 240 paginated listings against a model, with and without an index server |
| ETags, checksums and copies, on shared connections with 3 access keys | `test_concurrent_digests.py` | 3,591 stored and 870 aborted uploads with faults. No request failed. |

These ran once and were not kept: 400 uploads over TLS; 1,152 pipelined requests; 24 stops of a gateway under load; the longest key with the largest headers in a versioned bucket; a paused reader of an object that became the `null` version;
and a DeleteObjects of 1,000 entries that had to copy 300 MiB, which took 2.4 s and a peak of 64 MB.

The gate's cases caught both bugs that were planted to check them: sealed memory that is released without `MADV_DONTNEED`, and MD5 lanes that start from the first lane's state.

## Wrong guesses

- `splice` has no `MSG_NOSIGNAL`, and the gateway never sets SIGPIPE to `SIG_IGN`, so a disconnect looked fatal. It is not, because the threads that serve requests block all signals. A test now covers the disconnects.
- A second copy to the `null` version looked as if it would free the parts of the first. The primary puts no garbage key that the same entry still names.
- A delimiter looked as if it could match the binary version ID in a native key. `CommonPrefixRule` stops at the zero byte.

## Not checked

Full disks, `declare-lost`, an upgrade, objects above 60 MiB, and whether the fair queue divides throughput evenly.
