# The store's journal: what is written, and how damage is told from a crash

## Problem

A node must write a small payload once, sync once for all its groups, and restart in under 2 s. Rule O adds a harder duty: after a
crash it must tell a torn unsynced write, which is normal, from damage to a synced one, which must cost the node its vote.

## Decisions

**Operations record outcomes.** A journal of the store's calls would have to repeat their decisions in replay, and those depend on
blob files that may be gone by then and on tombstones that were purged. So the call decides (does the entry replace the record? is it
missing?) and the journal holds the answer. The live path builds the same operation that replay parses, and one function runs both.

**Payloads precede operations in a batch,** under the checksum that the client computed. An append therefore knows its location at
once, computes no checksum over the payload and copies nothing on the loop. Replay and garbage collection read only the operations.
A restart with 250,000 objects of 4 KB takes 0.10 s.

**A sync mark beside the batch headers.** The starting design put the last synced offset in each batch. That leaves the newest synced
batch unprotected until another follows it, and an idle node may write none for hours. A 32-byte file, written after each sync and
never synced, closes the gap for process crashes at once, and for power losses as soon as the kernel writes it back. Syncing it would
double the syncs. The headers stay, because the mark may be stale; their checksum includes a random salt and their location, so that a
stored object cannot imitate one. The mark also tells the test bed's power loss which bytes it may destroy.

**A blob gets its final name only after the journal knows it.** The file's sync, the journal's sync and the rename share one round of
the sync thread. Every final file is then whole and accounted for, and a start need not list the blobs, however many there are.

**A damaged index is dropped, not repaired.** The journal's beginning is usually collected, so the node restarts empty and refills as
a learner. Salvaging records would risk a state in which a damaged key reads as absent.

**An idle `Flush` reads three fields.** At 1,000 nodes on one machine each wake-up runs on cold caches, and the first version polled
five background tasks after every event. They now run after a completion, 128 operations or 250 ms. This was not timed by itself.

## Tests, and what they found

| Test | Method | Found |
|---|---|---|
| Model | 6,000 random mutations a seed, with queries and restarts, against the memory store; a checkpoint every 40 records and a 4 KiB cache | Nothing in 128 seeds |
| Crash | A copy of the directory before every write, sync, rename and removal, with unsynced bytes dropped, torn or reordered and unsynced names undone | Nothing in 17 seeds |
| Damage | Each file deleted, truncated or bit-flipped | An error in the test: it allowed an older state or a shorter tail, but a deleted segment rightly gives both |
| Full disk | Capacity limit, fault switch, injected and real `ENOSPC` | Two bugs; see `store-garbage-collection.md` |
| Review | Rereading the code | Deleting a group while one of its blobs was being completed removed all its blob files before the deletion was durable |
| Fuzzer | 930,000 inputs to the batch and checkpoint parsers | Nothing |

RocksDB writes past the replaceable file layer, so the crash test sees the index only at the store's own boundaries and relies on
RocksDB for the atomicity of an ingestion. ThreadSanitizer reported 67 races, all on frees inside RocksDB, whose reference counts it
cannot see in Debian's uninstrumented build; the tests suppress reports with a RocksDB frame.
