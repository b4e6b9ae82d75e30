# Validation of messages

## Problem

Nodes checked only some fields of client requests, each handler for itself, and trusted everything from a peer. Reading the handlers
found these ways in which a well-formed message could end or stall a process:

| Message | Effect |
|---|---|
| A read, `PayloadRequest` or `RecoveryRequest` with a key over 65,535 bytes | A failed check in the record cache |
| An append whose payload has another size than its record, or a page with a record that is no put or delete | A failed check in the store |
| Two appends of one term that contradict each other | A commit index past the end of the log |
| A row or a delta with a node or group ID near 2^32 | An allocation of 512 MB or more |
| A `ListRequest` with a long prefix and many groups | One copy of the prefix for each group |
| Pipelined `MapRequest`s, 10 bytes each | One read held thousands, and each built a snapshot |
| `StageRequest`s with new blob IDs | One open descriptor each, until the store failed to open a file |
| Damage reports, payload reads, recovery and catch-up requests | Queues without a bound |
| A sequence of 64 million empty optionals | 2 GB of decoded elements |

Tags also started at `incarnation << 40`, so incarnations that differ by 2^24 shared their tags.

## Options

1. **More checks in each handler.** That is what had failed: the write path checked the key, and three read paths did not.
2. **Checks in the decoder.** The simulator and the fuzzers do not decode, and a client would get a closed connection instead of `kInvalid`.
3. **One function in front of the node and the monitor** that walks the message by reflection and has one rule set for each struct.
   A new message type gets the rules of the structs that it contains.

We chose 3. The simulator calls the same function on every message that is sent, so a rule that is too strict fails a simulation instead
of silently dropping messages in production. For a read it runs three comparisons, two of which the request router ran before.

Map deltas are the exception. They stay encoded until a node has selected its rows, and a second decoding would be on the path of each
failover, so `ClusterMap::ApplyDelta` checks them.

The first plan limited each expensive request type separately. A time slice for each connection covers all types at once: the transport
reads the clock after every 32 frames, and keeps the rest of a read for the next batch after 4 ms, or when the replies fill the output.

Tags now start at a multiplicative hash of the incarnation.

## Fuzzing

Generated messages rarely carry the right term, incarnation or tag, so the fuzzers also replay real messages of their cluster with one or
two fields changed. After the rules above were written, that found one more bug within 500 seeds: a follower repaired a damaged entry with
a payload that did not match its own record. The contradicting append was found by reading, not by the fuzzer. With sanitizers the node
fuzzer runs about 200 inputs a second and the monitor fuzzer 50, on a loaded machine, so both also run from fixed seeds in the unit tests.

## What validation cannot do

A holder of the cluster key can send a consistent lie: a newer row, or a claim of a future epoch, after which the monitors commit nothing
until `rebuild-map`. Both are indistinguishable from messages that safety depends on.
