# Two copies at the acknowledgement

## The problem

A 64 MB put was acknowledged with one copy, 3 s after the other disk had been wiped. Nodes A and B had confirmed the blob, B was destroyed,
and much later C came back and formed the pair for the small entry. Reading the code gave the whole kind: nothing that the primary had heard ever expired.

| Member of the kind | Why it had one copy |
|---|---|
| A blob | Its holders were counted before the append. Any pair then committed the entry. |
| An inline put or a delete that commits late | The durable index of a dead member still counted when a slow disk completed the pair. |
| A retry | The result table answered for 120 s, whatever had happened to the payload. |

The simulator could not see it: a destroyed disk counted as holding what it had held.

## Options

| Option | Verdict |
|---|---|
| Ask the holders again before every acknowledgement | One more round trip for each write |
| Forget a member's confirmations when the map marks it down | Rests on the failure detector, and on live monitors |
| Commit only on recent confirmations | Covers inline writes, but not blobs or retries, and puts a clock into the commit rule |
| Answer a retry once 2 voters report a missing count of 0 | Needs no message, but one recovering voter blocks all retries for hours |
| Repeat `BlobRequest` | Blobs only, and it would copy the blob of a version that has been overwritten |
| Let confirmations expire, and ask again only then | Chosen (rule A). Commits and reads are unchanged. |

No protocol can know that a disk exists at the moment of the reply, so the lifetime only bounds how long a confirmation "travels" inside the primary.
It is 50 ms. A write whose two syncs end further apart pays one round trip, which is small beside those 50 ms. Other writes send no new message
(`WritesWithoutAFaultNeedNoFurtherMessage`). I did not time it: the machine had a load of 75.

## Details that came from working through the cases

- The lifetime counts from the arrival of a reply. Counted from the request, a round trip over 50 ms could never confirm anything.
- One question to each voter is not enough either. With delays of 110 and 430 ms the first answer expires before the second arrives. So rounds repeat at half the
  lifetime, and back off to 200 ms while fewer than 2 voters have the payload.
- After a failover, the first `CopyRequest` waits until the entry is durable on 2 voters. A voter that is still syncing would deny the payload, and the next round would add 25 ms to the stall.
- My first plan excluded members in the state `probing`. A backlogged follower is in that state although it acknowledges, so overload would have delayed writes.
- A retry has its payload read in full, since it may be 2 minutes old. A first attempt does not: under heavy load many large puts outlast the lifetime, and each would be read again.
- A voter of release 0244dab does not know `CopyRequest`, and counts if it has recently confirmed the entry.

The simulator now counts a destroyed disk only if the primary handled a reply from it within the lifetime.
