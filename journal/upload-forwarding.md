# Uploads: each byte leaves the client once

## The problem

The client sent every chunk to each voter ([large-objects.md](large-objects.md)). On a link of 400 Mbit/s a put of 64 MiB moved 202 MB and took 4.0 s, where the
link allows 1.34 s. A gateway's link is shared by all its uploads, so that factor of 3 was its whole write rate.

## Options

| Option | Verdict |
|---|---|
| Stage on one voter, and let the primary have it copied | Needs no new message, but the copies start only after the last byte, and one disk holds a streamed upload |
| A chain with state: each node acknowledges for those behind it | Fewer replies. But the client cannot tell which hop failed, and each node needs a window and a replay buffer for each upload. Not built. |
| The client names the path in each chunk, and each node answers the client itself | Chosen. Nodes keep no state, and the client's record of what each holder has, with all its failure handling, stayed as it was. |

The acknowledgement did not change: the primary still asks the voters whether they hold the blob durably.

The path can be a *chain* (A to B to C) or a *star* (A to B and C). Both were built beside the fan-out. Cells are the median time of a lone put in ms, from
single runs on 3 nodes on a machine with a load of 40 to 70. The client's link is limited by `tc`, and the nodes' by `limit-link`, each to 400 Mbit/s.

| Limited | Size | Limit | Fan-out | Star | Chain | Chain, chunks of 256 KiB |
|---|---|---|---|---|---|---|
| Client | 1 MiB | 21 | 61 | 20 | 21 | 18 |
| | 8 MiB | 168 | 497 | 181 | 176 | 170 |
| | 64 MiB | 1,342 | 4,016 | 1,484 | 1,433 | 1,438 |
| Nodes | 1 MiB | 21 | 36 | 86 | 81 | 38 |
| | 8 MiB | 168 | 189 | 333 | 382 | 206 |
| | 64 MiB | 1,342 | 1,463 | 1,980 | 1,935 | 1,690 |
| Both | 1 MiB | 21 | 66 | 83 | 93 | 33 |
| | 8 MiB | 168 | 504 | 308 | 287 | 193 |
| | 64 MiB | 1,342 | 4,031 | 1,767 | 2,041 | 1,618 |

- The fan-out wins only where the client's link is at least 3 times as fast as the nodes'. It stays as `forward_uploads = false`, and for nodes of release 0244dab.
- I expected the star to take twice as long as the chain on limited nodes. It did not, probably because the upload dropped a third holder that lagged, which copies
  the rest after the write; I did not check that. No node of a chain sends more than it receives, so it is the default. An object of one chunk takes the star, which saves a hop.
- A node forwards only whole chunks, so a lone chunk pays its transfer time at each hop. Forwarding inside a frame would need a transport that knows routes, and
  would pass on unverified bytes. Small chunks get most of that gain, and cost nodes more CPU ([bulk-transfers.md](bulk-transfers.md)). So they are used only
  while 1 MiB takes over 8 ms and the client has no other chunk in flight. With several uploads, the hops overlap anyway.
- A window of 8 chunks gained nothing, and doubled the cost of a false alarm.

## A silent forwarder

With the fan-out a silent node held up only itself. In a chain it also starves those behind it, and the client sees no reply at all. So after the read hedge delay the client
pings all holders. It moves a forwarder to the end of the path if that ping fails while one behind it answers. The others get their unanswered chunks again,
at most 4 MiB, under the old tags, so a false alarm costs bytes and no time. The primary is first in the path, so that its takeover overlaps the repetition.

A put of 64 MiB (67 MB) by the command line on the limited client link, with a fault on each node in turn after 0.5 s, twice:

| Fault | Time, s | On the client's link, MB |
|---|---|---|
| Killed | 1.35–1.42 | 67–69 |
| Paused | 1.37–1.73 | 67–76 |

A returning voter gets its gap from a holder, by the same message without bytes. Before, those bytes crossed the client's link in both directions.
If two nodes cannot reach each other, or a forwarder's queue is full, the client sends to that holder itself for about a second.

`workloads/rolling-restart-transfers.json` limits only the nodes' links, so it favours the fan-out. Its slowest upload of 128 MiB took 33 s with the fan-out and 50 s with forwarding, in one run
each at a load of 100. No transfer restarted.

The two `stall-large-objects` workloads, scaled to 12 nodes in 6 racks and 60 requests a second, ran once each at a load of 20 to 30. Cells are the longest write and read in ms. The
controls are noisy, so this shows no more than the absence of a large stall.

| | Node | Its control | Rack | Its control |
|---|---|---|---|---|
| Silent, native | 62, 17 | 47, 21 | 55, 28 | 86, 31 |
| Silent, S3 | 73, 38 | 76, 29 | 69, 39 | 77, 36 |
| Delay, native: 100 ms for the node; 20 and 400 ms for racks | 63, 16 | 55, 23 | 66, 22; 73, 34 | 98, 20 |

## What went wrong

- The first order of holders depended on their positions: a suspect was bad at the end of the path and acceptable in its middle. It flipped on each event and sent the
  window each time (a livelock in 4 of 6,000 simulator seeds). A holder now only ever moves to the end.
- A ping to the first hop waits behind the chunk on that node's link, while the idle nodes answer at once. That looks exactly like silence, and without any fault the
  client sent 1.06 to 1.26 times the object. A forwarder now also gets twice the usual time of a chunk. With that it was 1.00 to 1.17 on the same busy machine.
  A budget is the hard limit: one window, and then a tenth of all bytes.
- The pings of one round hid the answers of the round before, since a node with a ping on its way did not count as responsive. Detection took 4 delays instead of 2.
- With only the budget and the ping, one pause cost 1.4 s. I did not trace it. A forwarder that stays silent for the lag timeout is now left regardless, and the worst of the next 6 pauses cost 0.4 s.
- The client's window for all transfers ([byte-budgets.md](byte-budgets.md)) took the three hops for queueing, and shrank to 2 chunks on links of 200 Mbit/s. It now
  counts the slowest hop.
- 16 of 30 puts of 1 MiB by the command line took 200 ms too long. A trace showed that the node did not read a chunk that had been sent. `SO_RCVLOWAT` makes Linux grow the window of a new
  connection to exactly that mark, and the sender, probably to avoid a small segment, waits for its probe timer. The mark is now first set to twice the size, after which none of 40 puts was late.
- Nodes opened their bulk connections on first use. A new path would have waited for a handshake and copied its first chunks, so they now open with the control connection.
  That doubles the sockets that a killed rack closes, which costs CPU on a test machine. Opening them only after a client's first large transfer (commit 54cf496) was undone, since a cluster with clips gains nothing from it.

## What a medium put still costs

| Put | Messages | In series | Syncs in series |
|---|---|---|---|
| Inline | 6 | 4 | 1 |
| One chunk, fan-out | 16 | 8 | 2 |
| One chunk, star | 16, and 6 for the pings if a sync outlasts the read hedge delay | 9 | 2 |

With 1 ms hops and 8 ms syncs that is 25 ms against 12. Sending the write together with the chunk would save 3 hops. Letting holders confirm to the primary unasked would save 2 hops and
2 messages. Neither removes the second sync, and each gains about a tenth, so neither was built. The second sync goes only if a follower acknowledges an entry
together with its blob, which is what an inline put does. In a profile of 256 KiB puts in `/dev/shm`, the nodes' largest item was the write of the payload, at 23%.
