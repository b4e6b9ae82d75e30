# Batch entries and routed keys

## Problem

The gateway emulated transactions over several groups. With 1 ms messages and 8 ms syncs a completion took 106 ms and 6 syncs, and every further step was one more group whose
failover stalled it. The floor for any write is 4 messages and one sync, 12 ms. To reach it, all keys that one request checks or changes must be in one group and one entry.

## Options

Only the chosen ones were built.

| Question | Option | Why not |
|---|---|---|
| An atomic unit | Consecutive entries with a continuation flag | Every rule that takes a prefix of the log (commit, truncation, adoption, a follower's space limit) would have to stop at a boundary, and the model of the protocol would no longer apply |
| | One record that holds the other keys | Reads, listings and the feed would have to look inside it, and one key could not be replaced alone |
| | **Side records at the entry's position** | Consensus is unchanged. The price is several records at one index (below). |
| The wire format | New message types for batches | `Append`, `Report`, `Offer` and `RelayRequest` would each exist twice |
| | **An extension field** | It has no bytes while absent, and otherwise starts with `80 00`, an overlong 0 that no encoder emits. So below version 3 every message and stored byte is that of 0.2.0, with no branch on the version. |
| Which condition failed | A field in the reply | A retry is answered from the result table, whose format would change too |
| | **The result code 64 + index** | |
| Keys of a batch | Any keys of the group | A split would separate them |
| | **One hash** | |

Tags are compared by prefix, not for equality: then one tag holds both a kind (object or version pointer) and the ETag, and a condition can test the kind alone.

A garbage key needs the replaced record, but a plain put reads nothing today, and a lookup could cost it a disk read. So only writes that read it anyway act on garbage keys. Every S3 write does, for rule M.

A retained key already contains the hash of its owner. Version 3 routes by that, so the keys of 0.2.0 stay valid although their searched suffix fits only one group count.

## What assumed one record for each index

| Place | What would have happened |
|---|---|
| A catch-up page's end | The next page starts after the index, so the rest of the batch was never copied |
| A rebuild kept each record whose position the source listed | A side record whose later tombstone was purged came back |
| Unclaimed payloads were dropped after an index's first record | The ordinary record lost its last copy |
| A salvage took two records at one index for two histories | It quarantined all but one |
| "Is there a record at this index?" stood for "is this blob in use?" | A replaced blob stayed for 5 minutes |

A catch-up installs the records of an index one by one. That is invisible, since such a copy answers nothing, except to `declare-lost`. But an unfinished copy of a compacted log is no
snapshot anyway. Deletes go first, so that a partial batch leaks data and does not, for example, leave an upload open whose object exists.
