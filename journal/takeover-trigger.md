# When a takeover starts

Rule T is safe whenever it fires, so the trigger only trades the stall against needless changes of primary. It should notice a failure within a few round trips,
cost nothing without faults, and stay quiet when everything is slow.

## Detection

These were compared by their message counts; only the last two were built.

| Design | Verdict |
|---|---|
| Heartbeats between all voters | Noticing within 10 ms takes about 8,000 messages a second for each node with 40 peers |
| A receipt for each write, ahead of its sync | One more message for every write |
| The write's own timeout | It includes a sync, so it is at least twice 13 to 19 ms |
| Any overdue request to that node | Chosen. Reads return in one round trip, and there are five for each write. |
| A ping beside the writes of a client that sends no reads | Chosen, and only where a write takes three times as long as a ping |

Only a waiting write asks for a takeover, since reads go around the node anyway. Each node's waiting writes are listed, so one overdue read moves them all.

The third voter then probes the primary and the successor together, and compares them. A fixed timeout would fire when the prober itself is late. A timeout from the primary's own
round trips grows with its delay, which is how a rack with 400 ms kept its primaries under the monitor's detector.

## Damping

The client's timeout starts at the read hedge delay. With that alone, 60 to 270 of 20,000 groups moved at the start of a load. So each node that answers after all raises the timeout by
a quarter, and it decays at the rate of one false alarm for each node in 10 minutes.

An overload was the hard case, because the busiest node really is a hundred times slower than an idle one. Moving its groups only makes another node the busiest, and leaves the primaries
uneven until they are handed back. `workloads/saturated-link.json` has 192 groups on 12 nodes at twice the capacity of their links. The rate is that of the overload; three runs each, on a shared machine.

| Trigger | Takeovers | Operations a second |
|---|---|---|
| None | 0 | 8,290–8,300 |
| Every late answer counts as a false alarm, and the probe's timeout covers the successors' recent round trips | 128–203 | 7,040–7,510 |
| It covers the longest recent round trip that two racks have reached, late primaries included | 70–91 | 7,580–7,930 |
| An alarm is false only if the node is on time again within 100 ms, and the timeout at most quadruples | 61–84 | 7,840–8,100 |
| Round trips are forgotten with a half-life of 0.7 s instead of 2 s, and no rack's own count (chosen, see below) | 102–149 | 7,070–7,890 |
| 2 s again, without answers after an outage | 77–134 | 6,670–7,920 |

I expected the takeovers at the onset, before anything had adapted. Most came throughout the overload: the successors' round trips say nothing about the busiest
nodes, and late answers were dropped once a new probe had replaced their nonce. The nonce is now the time. Two racks are required so that one slow rack cannot shield itself.

A timeout that only reads adapt can also be too short for ever. In 6 of 400,000 simulator seeds an uploading client counted healthy voters as failed until its deadline. Pings now adapt it when there are no reads, and
an upload that needs a voter asks it even if it is slow.

Counting every late answer was wrong on separate machines. A rack that really had 50 ms of delay drove the clients' multiple from 3 to 12 within two seconds, and packet loss then to its limit of 16. It would have taken two minutes to decay.

The same memory hurts real failures. These are write stalls (p99, ms) on separate machines, with the setup in [scale.md](scale.md#takeovers-on-60-nodes):

| Version | No fault, a rack's groups | Node paused | Rack cut off | Rack with 50 ms of delay; its write p99 after 1 s |
|---|---|---|---|---|
| 0244dab, two runs | 34, 19 | 122, 140 | 141, 145 | 147, 149; 119, 113 |
| Half-life of 2 s | 28, 24, 22 | 54, 46, 33 | 122, 144, 52 | 119, 135, 127; 106, 20, 105 |
| 0.7 s, and no rack's own round trips | 15, 31, 31 | 36, 37, 34 | 53, 59, 91 | 40, 64, 71; 14, 19, 17 |
| 2 s again, without answers after an outage | 21, 29, 33 | 34, 78, 70 | 72, 146, 99 | 41, 140, 80; 18, 37, 35 |

My reading of the second row is that the answers of a node that had resumed counted as a queue, and still shielded the next failure 5 s later. The third row agrees with that. The machines were noisier during the last row
(a normal write p99 of 23 ms in two runs, against 9 to 19), so it may not be worse. It did not help the overload either, and has one more rule.

The stall matters most, so the shorter memory stayed. That trigger cost a saturated link 5 to 15%.

## Why racks were slower than nodes

A rack stalled for 46 to 91 ms, and a node for 39. I traced every hint, probe, offer and slow request with its time. These are the times of each node's first hint after a rack of 40 fell silent,
at 1,000 nodes, in ms:

| Client | First, median, 90th percentile | Write stall p99 of the undisturbed runs |
|---|---|---|
| Notices each node by itself | 5–10, 13–18, 21–30 | 45, 46, 46, 47, 47, 51, 51, 53 |
| Two silent nodes fail their rack | 4–8, 5–9, 5–10 | 37, 40, 40, 42, 46 |

A node is found by the next request to it, and with 40 nodes some always get none for 20 ms. The rack has its own false-alarm factor, since single nodes are late far more often.

The traces of slower machines also showed the hedge delay, and the failure timeout with it, doubling within 20 ms of a fault. It is a percentile of the last few hundred replies. So I let it rise by only a sixteenth of the time that
passed, and let more nodes be suspect at once. **That was worse**: a killed rack stalled for 89 to 136 ms instead of 61 to 86, with 71 to 94 false takeovers, and a run without a fault had reads of 140 ms. A client that is
briefly saturated then finds every read overdue, and its hedges keep it saturated. The fast rise is its load control. Both changes were dropped.

A killed rack is slower than a paused one. Its down mark came at 23 to 45 ms, and I blamed the new map and the takeovers of all idle groups. With the mark held back until 200 ms the slowest write still took 60 ms, and
probes between healthy nodes 5 to 17 ms. On one machine, the exit of 40 processes and the resets at their 1,600 peers fill all cores.

With many clients, each reads from a node too rarely to notice its failure that way, and waited twice the 75th percentile of writes. A ping beside every write would add 8% to all messages, so it is sent at that percentile, for 2%.

At 1,200 nodes on separate machines, 12% of the third voters' probes waited over 20 ms, and 5% over 50. Late answers and earlier false takeovers had raised their timeouts. Since clients now judge an overload themselves, that damping adds 8 ms at most.
I lowered the probe's factor from 2 to 1.5 as well. A run of 60 nodes then had 120 false takeovers, against 32 to 67.

Lowering the client's largest factor from 4 to 2 was a mistake, and is undone. That run then had 226, and no shorter stalls. At 1,200 nodes three runs of 74 s had 5,700 to 9,500 (commit f0ebfb3). Most leave the few slowest machines.
Where a run without a fault stalls for 70 ms, a timeout of 10 ms gains nothing.

## Overload, again

The 50 takeovers "after the overload" came while the backlog drained, and so the links were still full. Most of the others had no waiting write behind them: the hints for a down mark, and held writes, both started the
probe without the client's damping. `workloads/saturated-link.json` on a shared machine, one run each and two of the last:

| Trigger | Takeovers | Operations a second |
|---|---|---|
| None | 0 | 8,420–8,450 |
| A held write is no hint, unless its client is of release 0244dab | 217 | |
| A congested client replaces only silent nodes | 183 | 7,700 |
| The same for all hints, and while it has a backlog | 100 | 7,730 |
| Also while its latency rises quickly; 100 ms more of silence in a backlog (chosen) | 21–25 | 8,020–8,110 |

A dozen false takeovers at the onset cost as much as a hundred, because the busiest link limits each client's one window, and a primary returns only after 10 s. Not built:

| Option | Why |
|---|---|
| Any message from the primary cancels the probe | A saturated link leaves gaps of 3 ms between the messages of one peer |
| One rack at a time | By estimate, false alarms would then block a real failure's takeover at a third of the third voters |
