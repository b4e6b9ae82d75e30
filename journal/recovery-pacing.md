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
