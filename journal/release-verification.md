# Who reads what before a past member is released

## Problem

A past member is released only after a voter has read its own payloads ([last-copy.md](last-copy.md)). The primary did that, from index 0, and kept the progress in its term's state.

- A returning node gets its groups back in a new term, which forgot that the stand-in held only recent writes. A node that had missed 10% read 117% of what it led.
- With a takeover every 8 s, a pass of 15 s never ended, and neither did the drain.
- The rebuild of a dead node read every byte twice: once to copy it, once to release a copy that nobody was going to delete.

## Options

| Option | Verdict |
|---|---|
| Each primary keeps its own durable progress | Three voters that take turns read the group three times |
| Replicate the progress through the log | A no-op does not survive a catch-up, and a reserved key would show in the feed and follow only one child of a split |
| The primary sends its progress to the other voters | The same messages as the chosen option. But the primary is also a source, so the sources of a return read twice the missed bytes. |
| Let the reads that served the copy count, and verify nothing | Cheapest, but the test that flips a bit on all three voters after the copy would lose the object |
| **The newest voter reads, in every term** | Chosen. A voter change appends it to the row, so no term changes it. It reads once, and the sources read once. |

Three things shorten the range:

- **The payload floor.** The primary used to guess what a stand-in holds from the maps that it had seen. Now the stand-in says so, from a local record that it drops before it pulls an older payload.
- **The scrub.** A pass records each group's applied index at its start, if the group lacked no payload. The primary's last finished pass counts for two periods, so in steady
  state only the writes of the last one or two weeks are read. The cost: damage to all three voters' copies of one object after that pass is no longer found before the release. One of the three was copied with its checksum during the move.
- **A past member that is down** leaves the row unread. If it returns, it asks before it deletes, and the read happens then. last-copy.md rejected that order because nobody could pull from a node outside the row;
  former holders have made that possible since.

## Measurements

One run each, on a machine with a load average above 100. The figures before are from the issue's runs of the same scenarios.

| Scenario | Before | After |
|---|---|---|
| 8 nodes, 1 GB, one misses 100 MB (39 MB in its groups): what it reads from its restart until the cluster is clean, its start included | 117% of what it leads | 52 MB: 39% of what it leads, 1.3 times the missed bytes |
| A drain of 150 MB at 10 MB/s beside a takeover every 8 s: from the complete copy to `safe-to-destroy` | Never (120 s) | 18 s; the limit allows 15 s |

## Keeping the complete voter

During a throttled drain, a learner replaced the leaving voter as soon as it had the records. The group then had two complete voters for the whole copy, so `ok-to-stop` refused every rack of a healthy cluster.

| Option | Verdict |
|---|---|
| Let `ok-to-stop` count the past member | It holds no new write, and the redundancy would still be lower |
| Promote only at a missing count of 0 | Never ends if a payload is lost everywhere, or if new blobs, which clients send only to voters, arrive faster than the throttle allows |
| Promote once the learner lacks no more than the leaving voter, or its missing set has grown and reached no new minimum for 60 s | Chosen |

A slow or full voter, and a stand-in, are replaced at once as before, since they are the reason for the move.

## What the sources read

In a later run of the first scenario, the other 7 nodes sent 41 MB from their files for the 39 MB that were missed, and the returning node read 50 MB. Their `rchar` rose by 102 MB, which first looked like a miss.
But a node that was no source read 10 MB in those 44 s too: an idle store rereads the tables of its packs, about 0.25 MB a second. With cold sources on modeled flash, the devices read 133 MB in 50 s, that
background and the first reads of the index after a restart included, and I did not separate those.
