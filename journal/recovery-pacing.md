# Recovery beside clients: pacing, and the reads that were slow

All runs shared a 32-core AMD EPYC virtual machine. Old and new versions ran at the same moment unless stated otherwise.

## The network's delay is no queue

On separate machines a returning rack took 11 to 13 s to become clean, where it had taken 4.5 ([scale.md](scale.md)). Pacing compared
each reply's whole delay with 6 ms ([membership-changes.md](membership-changes.md)). With a longer round trip every reply was slow, so a
node kept one request in flight and paused after each. `workloads/distant-racks.json` reproduces that with a round trip of 10 ms.

| Option | Verdict |
|---|---|
| A higher fixed target | Not built. It gives up the pacing on fast networks, and fails again on slower ones. |
| Subtract the fastest reply of each source node | Not built. A source of a large cluster gets a few requests, so most would define their own base. |
| Subtract the fastest reply of any source | Not built. A near rack would make all replies of a far one slow. |
| Subtract the fastest reply from the source's rack, and tolerate as much again, at least 3 ms | Chosen. The tolerance grows with the round trip because jitter does. At a round trip of 2.3 ms the limit is 5.3 ms, close to the old one. |

| Pacing alone, one run | Time to clean, s | Read p99 until clean, ms | Write p99 until clean, ms |
|---|---|---|---|
| Before | 5.96 | 13 | 37 |
| After | 0.74 | 22 | 38 |

The read p99 is two round trips, over an interval that is now 8 times shorter. We guessed that missing payloads cause it, but with all changes of
the next section it was still 22 ms, at a time to clean of 0.70 s. It is not diagnosed.

The pacing still protects a drain: in one run of `tests/measure_operations.py` the write and read p99 were 28 and 12 ms, against 22 to 23 and 7 to 9 on an
earlier day. Injected delay has no
jitter. A unit test covers jitter, but the separate machines were not used again, and replies slower than twice the fastest still pace.

## Why reads were slow until the node was clean

After a long outage the read p99 was 2.3 times normal ([catch-up.md](catch-up.md)). We assumed that recovery kept the event loops busy. The
timeline showed the same p99 of 12 to 21 ms *before* the node returned, with no recovery at all.

- If the primary names an uncommitted write that the other voter holds durably, the client asks again ([reads.md](reads.md)). The primary then
  waited for the key's *newest* entry, which for a hot key is up to two syncs away. With a voter absent, commits wait for the slower of two
  disks, and over 1% of the reads took that path. But only the oldest entry is in the way, and it is about to commit. The client now repeats
  the same request, and lets the primary wait only after 5 such replies.
- A returning replica got its share of a hot group's reads, and each payload that it lacked cost a second round trip. One miss now keeps a
  client's reads off that node for a second. A stand-in is not asked first for a payload.
- A source read each recovery payload on its event loop, at 5 µs for each `pread`. It now only looks up the records, and a pool reads them.

These three were not measured apart. The load is that of the long outage, on a node that is wiped and so lacks 216,000 keys.

| Two runs | Read p99 until clean; normal, ms | Read stall p99, ms | Write stall p99, ms | Clean, s |
|---|---|---|---|---|
| Before | 5.3; 4.4 and 9.7; 5.0 | 37, 45 | 37, 42 | 3.9, 4.4 |
| After | 5.2; not kept, and 8.4; 6.1 | 19, 28 | 36, 44 | 3.9, 4.9 |

A run with only the last two changes had 10.3; 4.7 and a read stall of 35, so the first one matters most. The write stall did not change. We
attribute it to the voter change, during which a commit needs both old voters and then one more sync of the primary.

## A second in which nothing happened

A profile by time showed the wiped node idle from 0.3 to 1.05 s after its start. Primaries drop its old store from their voters at that moment, and
a swap closes a primary's gate for one sync. Catch-up requests that arrived then were dropped, and all 12 waited for their timeout. They
are now held until the gate opens. The metadata took 1.7 to 1.9 s in four runs before, and 1.2 s in one after.
The outage of 10 minutes was not repeated for this entry.

## A window in bytes

Beside clients, objects of 130 KiB refilled at 61 MB/s, and a rack's refill took twice its limit. There were three causes:

- The window counted requests. A blob held one of the 8 through its round trip and its sync, so the rate was 8 objects in 17 ms.
- A blob was charged to the rate limit once, and then copied as fast as the link allowed. Its chunks gave the window no feedback, and neither did pages with payloads.
- A rack's limit was divided among the nodes that the map shows in a moving group. A wiped node votes again as soon as it has the metadata, and replaces its own past member. So
  for nearly all of the refill each such node took the whole limit. With 3 wiped nodes and a limit of 40 MB/s, the release moved 76 MB/s, and the new code 33 (one run each).

### The roofline

| Bound | Rate of one receiver |
|---|---|
| Its link, 400 Mbit/s or 10 Gbit/s | 50 or 1,250 MB/s |
| One thread that writes new pages in `/dev/shm`; ext4 on the same machine | 940 to 1,460; 720 to 1,200 MB/s ([refill.md](refill.md)) |
| Its event loop, at 11 µs for each object of 4 KiB in two passes, or 650 µs for each MiB | 370 or 1,600 MB/s |
| The window: 16 MiB in flight, and 128 blobs that wait for a sync of 8 to 16 ms | 8,000 MB/s at a round trip of 2 ms; 1,060 MB/s at 130 KiB |
| Sources with clients | 400 MB/s each; half of that at 4 KiB |

So objects of 4 KiB cannot reach 70% of a fast disk while one loop also serves clients. The other sizes can.

### Options

| Option | Verdict |
|---|---|
| More requests in the window | 128 chunks of 1 MiB are 2.7 s of a 400 Mbit/s link |
| Several chunks of one blob in flight | Not built. A refill has many blobs, and starts another whenever the window has room. The last large blob goes at one chunk for each round trip and write. |
| One window for the node | A slow source then gets as many bytes in flight as a fast one. There is now also one for each source. |
| One base delay for all sizes | 128 KiB take 2.6 ms on that link without any queue, so the base is kept for each power of two |
| Keep the past member until a wiped node is complete, so that the map shows it | It would also make each primary read its whole group |
| Divide the rack's limit among all its nodes | One node of 40 would refill at 125 MB/s |
| A pulling node sends its rack an empty request every second | Chosen. It needs no new message type, and only a node that has pulled 4 ms of the limit sends it. |

### My first controller collapsed

It compared each reply with the fastest one, tolerated 2 ms more, and turned a window below one request into pauses. On a simulated link it reached 98% at every size.
On a quiet machine with limited links, objects of 128 KiB then got 54 to 74 MB/s of a possible 200, and on a busy one a tenth. A token bucket and jitter in the simulated link
(`recovery_link_test.cc`) showed why: the fastest reply had used the bucket's burst, or had been lucky.

| MB/s of 50, at 4 KiB, 128 KiB, 130 KiB and 4 MiB | Mean jitter 0 | 3 ms | 20 ms |
|---|---|---|---|
| The first version, with a burst of 2 ms | 34, 6, 49, 49 | 1, 1, 12, 2 | 1, 1, 1, 1 |
| A tolerance of 3 ms | 50, 48, 50, 50 | 2, 7, 10, 29 | 1, 1, 1, 1 |
| And no pauses for slow replies | 50, 50, 50, 50 | 25, 15, 44, 42 | 3, 3, 4, 3 |
| And the jitter is measured; no burst. The measurement takes a quarter of these short runs. | 49, 44, 42, 42 | 38, 41, 40, 40 | 42, 16, 20, 16 |

Taking the jitter from any reply that was alone in flight would react sooner. But a node would then count its neighbours' queue as jitter and add its own, and they would do the same.
So all nodes measure in the same 100 ms of every 5 s by their wall clocks. A refill that starts on a noisy path runs with one request in flight until then.

### Measurements

`scripts/measure_refill.py`, three alternating runs, with ten clusters at once on one 32-core machine, which disturbed each other. The second column is the first controller; the final one was not timed on a quiet machine.

| MB/s until clean, in `/dev/shm` | Before | A window in bytes |
|---|---|---|
| 4 KiB | 268, 270, 263 | 289, 270, 263 |
| 128 KiB | 671, 389, 527 | 395, 394, 431 |
| 130 KiB, in pack files | 126, 124, 126 | 546, 626, 662 |
| 1 MiB | 329, 380, 413 | 738, 380, 393 |
| 64 MiB | 414, 676, 625 | 647, 331, 447 |
| 1 MiB on ext4 | 316, 313, 300 | 413, 119, 249 |

The write p99 stayed within 1.15 times normal in `/dev/shm` and 1.45 on ext4, and the read p99 within 1.3, except at 4 KiB, where it was 1.3 to 1.6. Only the gain at 130 KiB is larger than the noise.
The final controller, on a machine with a load of 90 on 32 cores, filled 42 to 78% of a 400 Mbit/s link. So 70% is shown only on the simulated link.

### A lost node

With 1,200 nodes and 20,000 groups, each of the 50 groups of a lost node goes to a different node, in all of 30 losses in a row (`RebuildsALostNodeOnManyNodesAtOnce`). They have 33 to 44
sources, and a source shares at most 6 of them with one other. So the placement needed no change. For 5 TB a receiver copies 100 GB, and the busiest source 300 GB at its limit of
400 MB/s: 13 minutes, by calculation, where most groups take 4 to 6. Refilling the one node at 500 MB/s takes 2.8 hours. Both follow the 15 minutes for which the monitors wait for it.
