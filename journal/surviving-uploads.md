# Transfers that outlive restarts and avoid silent nodes

All figures are from one shared 32-core machine at a load average of 110 to 150, with data in `/dev/shm`. Counts hold; times are rough.

## The problem

An upload could only lose holders. The client keeps 4 MiB of it, and a node emptied `staging/` at each start, so a streamed upload
failed once each of its 3 voters had restarted. A rolling restart does exactly that to every upload that outlasts it.

## Options

| Option | Why not, or why not alone |
|---|---|
| The client keeps all input, on disk if need be | A gateway would need space for every running upload |
| `ok-to-stop` waits for running uploads | At 16 kB/s a clip takes an hour, and some upload is always running |
| Nodes keep staged bytes through a restart | Not enough: a node misses the bytes sent during its absence, and a lost disk or a move loses all |
| Voters that lack bytes get a copy | Not enough: nothing makes the operator wait for the copy of 5 GiB before the next rack stops |
| Both of the last two | Chosen. The copy after a planned restart is then only the gap. |

Only the chosen one was built.

**Keeping.** A sync for each chunk would make staged bytes outlive a crash too, at a cost to every put. The copy covers crashes, so a
node syncs only at a graceful stop. It appends the block checksums, which gives the file the format of a blob, and the next start
derives the running CRC from them. That alone let a blob whose data was damaged during the stop complete as one of the 2 copies. Reading
the data at the start would delay the node, and at the completion would delay the put. So it is verified in the background, 1 MiB
at a time, and only a completion that comes earlier waits.

**Copying.** The client reads a chunk from a holder and stages it on the new voter. A copy between nodes would spare the client's
link twice the gap, but needs a new message, and a second party that decides when the copy has caught up with a moving stream. The
size query and the discard are likewise `StageRequest`s without bytes, which nodes of 0244dab handle by their old rules. Those nodes
cannot be the source of a copy, and keep nothing at a stop.

With two holders the copy runs beside the upload. With one, the upload waits for it. Moving on would put the other restarting node
behind too, and the death of the last holder would end the upload. The price is a pause as long as the copy.

| `workloads/rolling-restart-transfers.json`, 8 transfers at a time | Restarted before | After |
|---|---|---|
| Native | 5 | 0, 0 |
| S3 | 6 | 0, 0 |

**The only holder.** The upload still went on with one holder while no other voter was reachable. If that node then crashed, the restarting one
came back behind the window, and the upload was lost. A streamed upload now releases a chunk only when two nodes have it. That costs no time, since
a group with one voter commits nothing. The other voters may be unreachable only for this client, so it goes on after half its timeout.
`workloads/rolling-restart-crash.json` has that order of faults. Copies now also go from node to node ([upload-forwarding.md](upload-forwarding.md)).

### What went wrong

- The first version counted the disconnect of the copy's *source* against the new voter, and so stopped waiting for it just when one
  holder was left. A unit test that stops the voters back to back found it.
- Any transfer reply of a node postpones the timeouts of the client's other requests to it. The refused reads of a copy so kept an
  upload from noticing for 25 s that its last holder was empty (2 of 2,500 simulator seeds).
- Through S3, 4 of 5 runs still restarted an upload or two. The guess was a lost holder. It was the benchmark's own socket, whose
  `TCP_USER_TIMEOUT` expired while the gateway did not read during that pause.

## Abandoned uploads

A short lease would free the space by itself, but clients of 0244dab renew nothing, and a partition shorter than the request timeout
must not end an upload. So the client asks for the deletion. For a client that died, the 10 minutes fall to 20 s once space is short.
After 22 abandoned uploads of 48 MiB, nodes of 1 GB held no staged file at the first check, 5 s later.

That left a killed client's blobs until the disk was nearly full. A closed connection is evidence of the end of a process, and a timeout is not. So a node deletes
the blobs of a client that has closed its connection and sent nothing for 5 s. A client that lives on reconnects with its next chunk or size query. A machine that
loses power closes nothing, and its blobs still wait for the timeouts above.

## Slow downloads

The gateway's stall timer was reset by each successful write, but a socket becomes writable only when a third of its buffer is free:
over 1 MB, or more than a minute at 16 kB/s. It now follows the acknowledged bytes. A receiver reopens its window only when a
sixteenth of its buffer is free, so the timeout also grows with the bytes sent. `TCP_NOTSENT_LOWAT` would fix only the first half.

## Silent nodes

A chunk's reply includes a transfer and often a sync, so its timeout must be long (150 ms), and its lateness says little. A ping
on the control connection says whether the node is silent or slow within the failure timeout, a few round trips.

- An upload pings a voter only when the two others have acknowledged everything. Pinging from the start would overlap the sync and save
  one failure timeout, but on a client's saturated link all three pings would be late, and ask for takeovers.
- A download pings when its source has sent this client no chunk for the read hedge delay.
- One late ping made a download leave its source and request its window again, which on a saturated link repeated for ever. It now pings the
  next source too, leaves only if that one is timely, and pays from a budget of a tenth of its bytes. It also no longer reports a replaced object
  while the node that it has left is up and has not refused.
- The primary's first question about a blob omits a voter that the client has not finished. The second followed after 40 ms, and
  the copy could start at the silent holder. It now follows after 10 ms, and names confirmed holders first.

In simulated time a silent voter costs an upload one failure timeout, and a download one hedge delay more. On real processes,
`workloads/stall-large-objects.json` at 120 requests a second, one run each, longest write and read in ms:

| | Silent node | Its control | Silent rack | Its control |
|---|---|---|---|---|
| Native, before | 65, 31 | void | 169, 90 | void |
| Native, after | 58, 41 | 48, 39 | 145, 109 | 171, 103 |
| S3, before | 265, 244 | 112, 109 | 798, 682 | 1,714, 1,325 |
| S3, after | 178, 85 | 90, 83 | 453, 355 | 654, 473 |

The noise of that machine exceeds the effect, so these runs show no more than the absence of a large stall.

## A read beside one voter that is gone

While the primary's reply was late, the only replica was asked again every 2 to 5 ms, each time with the payload. No second replica
could pair with it, so it is now asked once. The wait for TCP's retransmission remains: both voters must answer.
