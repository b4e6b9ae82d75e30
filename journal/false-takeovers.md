# Making a false takeover cheap for the map

## Problem

[Takeovers on noisy hosts](noisy-hosts.md) kept the trigger, since a longer timeout would delay every real failover. On 1,200 to 2,400 nodes that leaves 350 to 1,050 false takeovers a second. They caused 5 to 20 epochs a second,
and the cluster was never clean under load.

The *reference case* has 96 nodes in 12 racks, 6,400 groups, a round trip of 8 ms, and `steal-cpu` of 12% with a mean of 60 ms. It showed three causes.

| Cause | Evidence |
|---|---|
| A voter asked for a term once its offer was 50 ms old, which it is whenever the successor is paused too | 2.2 of 3.9 epochs a second, by a log of each request's and epoch's reason. Ratifications caused the other 1.6. |
| Ratification took 256 groups a second from the lowest ID on, and a group with a ballot cannot change its voters | The last groups of a drain had the highest IDs |
| `clean` needed all groups at one instant | A winner reports `degraded` until the paused voter follows, and an appointment voids the report. 20 to 53 groups were in that state on average. |

## Options

An independent model reviewer built the first four, and measured them on the reference case.

| Option | Clean | Epochs a second | Drain, s | Verdict |
|---|---|---|---|---|
| Keep the report across an appointment | 0% | 6.3 | 26 | Misses the winners' own reports |
| Ratify on demand, and otherwise every 30 s | 0% | 4.4 | 8.6 | Misses the requests. At 40,000 groups, one epoch would make half of them peer. |
| Count a group as clean for 2 s more | 100% | 6.1 | 32 | Weakens `wait-clean` |
| That, and ratify changing groups first | 100% | 4.9 to 6.8 | 8.6 to 16.5 | |
| Ratify a winner that has led for 60 s | | | | Not built: one takeover would leave the map of a quiet cluster wrong for a minute |
| Ratify without a new term | | | | Not built: the model does not cover it |
| The winner asks for ballot 0 when it needs it | | | | Not built: nodes of 0.3.0 do not ask, and the row shows the same |
| The three rules below | 100% | 0.5 | 4.3 to 5.0 | Chosen |

## Design

1. **Voters settle a lost offer among themselves.** After 50 ms the voter offers to the old primary, if that has sent an append. It asks the monitors after 1 s, since no term serves while both other voters are paused.
   With 450 ms, requests fell from 2.9 a second to 0.05 or fewer. I raised it when much longer pauses still gave 2 epochs a second. That guess was wrong: with 1 s, requests cause 0.4 of those, and the total is about the same.
2. **A rate limit, not a delay.** A ballot ends at once where members must change or few ballots are left, and after 1 s where the map's primary is down. The rest get one epoch every 2 s, oldest first, which also has the moves away
   from noisy nodes and back. A quiet cluster behaves as before. Ballots can now last for minutes, so the monitor replaces an unfit winner like an unfit primary, charges a lost ballot to the previous winner, and splits a group that has one.
3. **A presumed state.** A group keeps its state for 3 s of a change of term that changes no member. Each caller bounds the age of the evidence: `status` by its expiry, `wait-clean` by its own start, and `ok-to-stop` and
   `safe-to-destroy` by the oldest status that their answer already rests on. "Seen clean once after the start" is not enough: a primary that resumes from a pause reports its old term as clean, although its successor has acknowledged
   writes. So the evidence is as old as the oldest status of the three voters.

The rules were measured together. The first accounts for the 2.2 epochs a second above, and the third alone affects `clean`. The moves away from noisy nodes stay, although the review proposed to delete them: they help where few racks are noisy.

## Results

The reference case at 20,000 requests a second on an idle machine, old and new alternately. No run had a violation or a failed request.

| | Old | New |
|---|---|---|
| `status` says clean; not serving | 0, 0, 0%; 65, 77, 97% | 100, 100, 100%; 0, 0, 0% |
| Epochs a second | 5.4, 5.9, 5.5 | 0.54, 0.47, 0.46 |
| Drain without noise; with it, s | 4.4, 4.3, 4.4; 37, 29, 35 | 4.2, 4.2, 4.5; 4.3, 4.6, 5.0 |
| Takeovers a second | 212, 216, 211 | 270, 270, 267 |
| Write p99, ms | 165, 146, 156 | 132, 130, 141 |

Takeovers rose by a quarter, presumably since ballots now do what requested terms did. Other cases ran at 3,000 to 5,000 requests a second on 5 cores of an overloaded machine, with one run of the old version.

| Case | Old | New |
|---|---|---|
| 160 nodes, 5% with 25 ms: clean; epochs a second; those after an eviction, with stand-ins | 35%; 1.9; 2.0 | 100%; 0.47; 0.66 |
| Three racks of 12, 20% with 30 ms: clean; epochs a second | 66%; 1.2 | 100%; 0.45, and 1.7 in a run with a write p99 of 815 ms |
| 48 nodes, 12,800 groups, 25% with 150 ms: clean; epochs a second | 0%; 5.2 | 71, 61, 43, 100%; **1.8, 1.5, 1.8, 1.0** |
| There: a drain over that without noise; `wait-clean`; a split of 200 groups | Over 40 s; both time out | **2.1, 2.0**; 1.5 to 3.7 s; 0.5 s |
| Primaries of a node in the map, reference case: deviation; maximum, at a mean of 68 | 16, 16; 122, 105 | 19, 17, 14; 104, 109, 97 |
| `kaskade ls` as a new client, reference case, s | 0.94, 0.84 | 1.32, 0.75, 0.65 |

**Open.** With pauses of 150 ms, about one background epoch a second has a cause that I did not find, and `ok-to-stop` refused in 1 of 4 runs. Above 64 takeovers a second the map names former primaries, so its
balance is not that of the winners, and a client pays one redirect for each such group.

**A real failure.** `stall-rack` on 1,000 nodes saturated the machine in all six runs, with controls of 2.4 to 2.7 s before and 1.7 to 3.8 s after, and shows nothing. On 36 nodes of the overloaded machine, the write stall p99 of a killed rack was 281, 140 and 141 ms before and 181, 262 and 251 after, and that of a paused rack 97, 198 and 152 against 198, 120 and 179. The controls were 138, 144 and 231 against 178, 253 and 179, so **that comparison is still open**.

## Two voters

A silent voter of a group with two voters, as in [remaining-stalls.md](remaining-stalls.md#two-voters). Cells are the longest write in ms, of five alternating runs.

| Variant | Longest write | False down marks in 20 s of pauses, 3% with 40 ms |
|---|---|---|
| Before | 289, 294, 304, 305, 323 | 3, 1, 0 |
| The verdict is checked at its deadline, not every 20 ms | 274, 278, 281, 291, 320 | |
| And the epoch of the mark names the new target | 242, 258, 261, 266, 279 | 3, 2, 0 |
| And no timeout after the report | 196, 210, 214, 215, 230 | 6, 4, 3 |

**The target of 200 is missed.** The verdict takes 114 ms, the mark 28, the learner's catch-up and barrier 36 to 44, the wait for a running epoch up to 27, the swap 27, and the write about 25. Only a shorter silence comes near 200.
It more than doubled the false marks, each of which copies whole groups to other nodes, so I kept the timeout. The mark names a target only if the node is silent, no other is reported, and most nodes stay up.

The second and third rows are in [patches/retarget-at-down-mark.patch](patches/retarget-at-down-mark.patch), and not in the product. With their timing, simulator seed 6719 reaches a group that never serves after `declare-lost`:
the source of its new lineage restarts with an unproven disk, and the store of its other voter is replaced. That group's targets never change, so the defect is presumably older than the patch, which should follow its fix.
