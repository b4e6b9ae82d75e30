# Prefetching the state of a message batch

## Problem

Half of a busy node's loop was user time, 10 µs for each operation, in a flat profile. `perf annotate` put most samples of functions such
as `Group::Admit` on single loads. A pointer chase on the loaded test machine explains it:

| Working set | 512 KB | 2 MB | 8 MB | 32 MB | 128 MB |
|---|---|---|---|---|---|
| ns for each load, 4 KB pages | 31 | 169 | 187 | 216 | 402 |
| On huge pages | 14 | 180 | 185 | 207 | 226 |

The shared third-level cache gives nothing, and one batch of a node moves about 1 MB of payloads through the second level. So each
batch finds every group, hash table and record in memory only, and a read follows about ten pointers, one after the other.

## Design

The transport decodes up to 32 messages, or 128 KiB, before it delivers any, and shows them to `Actor::PrefetchMessages`. That follows
one pointer for all messages at a time: group, role, log ends, the entries about to be committed, hash slot, record, payload cache slot,
payload. The client does the same for its operations. The hints change no state, so they cannot change an answer; the simulator calls them
before each message to check that they are safe in every state. Fewer than 4 messages get no hints, so an idle node touches no more pages.

- Boost's hash table has no prefetch call. A lookup by the hash alone, in a loop so short that the CPU overlaps several, stands in for it.
- A log keeps a copy of its last position. Every read at a replica had followed two pointers into the deque for it.
- A read operation no longer zeroes 1.4 KB for replies that it does not have yet.

## Measurements

Share of node CPU in the seven functions that had the most misses (`RecordTable::Find` and `Set`, `Group::Admit`, `ApplyEntry`,
`CommitThrough`, the payload cache and reader): about 9% before, and 6% after, the hints included.

4 nodes and 3 clients on an 8-core virtual machine with noisy neighbours, alternating runs, node µs for each operation:

| | Without hints | With hints |
|---|---|---|
| With glibc's allocator | 24.9, 23.8, 26.5, 25.7 | 22.3, 29.3, 21.9, 22.6 |
| With jemalloc | 19.9, 17.3, 15.3, 17.9 | 18.8, 15.9, 15.3, 16.4 |
| With jemalloc, two clusters of 3 nodes side by side | 23.1, 21.1, 19.8, 20.1, 19.9 | 21.2, 19.3, 18.2, 18.6, 18.5 |

**On 32 cores the change at first gained nothing** (21.4 µs, against 20.4 to 20.6 with pacing alone in an earlier series). Holding 32
decoded messages overflowed glibc's thread cache, and the allocator's share rose from 7% to 11%. That was the reason to try jemalloc again.

## Bug

Found by review, before it was merged: delivering the pending disconnects before a frame was decoded could close the session, which a
malformed frame then closed a second time. The frame is now decoded first.

The hint for a payload's reference count named the bytes before the payload. libstdc++ puts the control block of an array after it, which showed as the
largest single miss of a profile, in `GroupLog::Trim`.
