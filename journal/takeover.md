# Replacing a primary without the monitors

A silent primary stalled writes for 146 to 253 ms, where a run without a fault gives 22 to 24. Four fifths of that was the monitor's verdict and its commit to etcd, and with
no monitor the stall had no bound. The verdict must be slow, since a down mark moves all groups of a node and is seen by every client. So the way out was an action
that is cheap to get wrong: two voters move one group's primary, and nothing else changes. `docs/protocol.md` has the rule, and `takeover-trigger.md` when it fires.

## Numbering the ballots

A ballot needs a term between two epochs, and stores of commit 0244dab hold terms that are consecutive epochs.

| Option | Verdict |
|---|---|
| A pair (epoch, ballot) in every log position | Changes the journal, the index and the wire format |
| Shift old terms left when they are read | Old and new nodes would disagree on every position during the upgrade |
| A flag in the cluster settings, and a stride from then on | A member that has a row but not the map cannot tell which rules apply |
| Epochs jump to 2^48 and then advance by 1,024 | Chosen. A term says by itself whether ballots apply, and no stored byte changes. |

The jump is committed once every node and monitor has the new release. It uses epoch record format 3, which keeps an old monitor from leading.

## Who decides

The first sketch let both other voters probe and both consent. A voter that has promised can no longer follow the old primary, so a successor that declines
strands it, and two voters can start competing ballots. Now only the third voter probes and offers, and the successor always accepts. The client
and the third voter are still two witnesses, and the path has one message.

The monitor leaves a settled row's primary to the voters, and records the winner after 1 s, 128 groups in an epoch. Ratifying without a new term would spare each
group one more peering, but the model does not cover it, so it was not built. Waiting writes are not kept across that term either: their retry arrives before the commit.

A restarted voter has forgotten its promise, so a primary needs evidence that no ballot has won before it admits one. It asks for that evidence, since pushing it
would put messages into every failover for a case that is rare.

## Writes that were in flight

A new term commits older entries only through its no-op, which costs those writes a second sync at every takeover, ratification and hand-back. That rule exists because a log
with a term in between could still win. If both members of a pair have known no such term, none exists, and the entry commits as soon as both hold it.

My first version was wrong: a second promise overwrote the memory of the first. 10,000 simulator seeds passed it, and a model of the rule refuted it. The corrected model passed 1,800
random searches, half of them with rolled-back disks, and it fails without any one of the three conditions.

## What each part gains

Write stall p99 in ms, at 1,000 nodes with 1 ms messages and 8 ms syncs. Three alternating runs compare commit 0244dab with the takeover alone.

| Fault | 0244dab | Takeover |
|---|---|---|
| None, on a node's groups | 24, 23, 22 | 27, 23, 23 |
| Node loses power | 253, 248, 253 | 75, 41, 42 |
| Node killed | 51, 50, 48 | 41, 41, 42 |
| Graceful stop | 36, 38, 37 | 37, 40, 40 |
| None, on a rack's groups | 27, 23, 22 | 29, 24, 23 |
| Rack loses power | 249, 191, 223 | 59, 71, 51 |
| Node CPU for each operation, µs | 244, 232, 221 | 252, 244, 251 |

The next comparison adds the commit of writes in flight. The host withheld 180 to 350 CPU-seconds in four of its six runs, which had stalls of seconds and up to 1,928 false takeovers.
This is the remaining pair, whose first run was disturbed more than its second, so it overstates the gain.

| Fault | Without | With |
|---|---|---|
| None | 27 | 23 |
| Node loses power | 66 | 40 |
| Node killed | 40 | 30 |
| Graceful stop | 49 | 27 |
| Node with 50 ms of delay | 44 | 41 |
| Rack paused | 56 | 51 |

For a silent node the floor of this design is 34 to 37 ms. The worst write was already in flight for up to 18 ms, detection takes about 13, and its retry is then confirmed.

## Before and after

Commit d3466d1, the last without takeovers that has these workloads, and commit 8ac4554 ran alternately, three times each, with the setup of `docs/performance.md`. Fifty commits lie between them,
so not every difference is the takeover's. Cells are the stall p99 of each run, in ms. No run was void, or had a violation, a failed request or a false down mark.

The host withheld 7.2, 1.5 and 1.5 CPU-seconds before and 3.3, 2.9 and 2.7 after in the first three workloads. In the delay workloads it withheld 3.7, 2.4 and 5.0 before, and 1.4, 3.2 and 14 after.
The runs with 7.2 and 14 count as disturbed.

| Workload | Fault | Write, before | Write, after | Read, before | Read, after |
|---|---|---|---|---|---|
| `stall-node` | None, on a node's groups | 23, 23, 23 | 28, 24, 22 | 6, 9, 5 | 12, 8, 5 |
| | Node killed | 49, 53, 50 | 31, 29, 30 | 15, 8, 8 | 24, 11, 11 |
| | Node paused | 170, 160, 152 | 40, 39, 40 | 16, 12, 15 | 12, 11, 12 |
| | Node isolated | 172, 158, 164 | 39, 34, 38 | 19, 15, 11 | 11, 15, 12 |
| | Node loses power | 235, 161, 154 | 39, 38, 39 | 42, 10, 14 | 16, 11, 15 |
| | It returns; the worst of 4 | 36, 26, 34 | 27, 27, 25 | 24, 17, 17 | 16, 16, 22 |
| `stall-rack` | None, on a rack's groups | 24, 24, 22 | 23, 23, 23 | 8, 9, 5 | 6, 6, 6 |
| | Rack killed | 115, 103, 97 | 52, 61, 60 | 23, 23, 21 | 25, 26, 29 |
| | Rack paused | 264, 260, 211 | 46, 46, 48 | 30, 29, 19 | 11, 13, 11 |
| | Rack isolated | 219, 228, 228 | 48, 49, 87 | 20, 22, 18 | 14, 13, 12 |
| | Rack loses power | 348, 243, 218 | 48, 74, 91 | 72, 29, 22 | 16, 14, 15 |
| | It returns; the worst of 4 | 43, 35, 143 | 34, 42, 43 | 21, 16, 132 | 17, 18, 17 |
| `stall-no-monitors` | None, on a node's groups | 23, 22, 22 | 22, 23, 28 | 6, 6, 6 | 4, 7, 16 |
| | Node paused, all monitors down | 4017, 4019, 4017 | 40, 43, 25 | 24, 11, 11 | 12, 13, 10 |
| | It resumes, after the monitors | 7121, 7324, 7106 | 25, 24, 25 | 77, 100, 80 | 11, 6, 6 |
| | None, on a rack's groups | 23, 22, 23 | 23, 23, 23 | 6, 5, 5 | 7, 6, 7 |
| | Rack loses power, all monitors down | 4009, 4011, 4010 | 48, 46, 49 | 12, 11, 12 | 11, 11, 12 |
| `stall-node-delay` | None, on a node's groups | 25, 22, 23 | 22, 36, 24 | 12, 7, 8 | 6, 22, 10 |
| | Node with 20 ms of delay | 99, 104, 98 | 39, 39, 38 | 17, 32, 18 | 11, 16, 11 |
| | 100 ms | 264, 160, 158 | 38, 38, 42 | 56, 16, 11 | 12, 11, 12 |
| | 400 ms | 166, 158, 156 | 37, 39, 41 | 12, 11, 12 | 11, 16, 12 |
| | Rising to 400 ms; the worst of 8 steps | 11565, 4090, 13756 | 28, 32, 33 | 10008, 2493, 12150 | 12, 11, 13 |
| | The delay ends; the worst of 3 | 98, 97, 97 | 24, 24, 24 | 19, 16, 16 | 16, 17, 17 |
| `stall-rack-delay` | None, on a rack's groups | 23, 23, 25 | 23, 23, 23 | 6, 8, 12 | 8, 6, 6 |
| | Rack with 20 ms of delay | 100, 100, 100 | 45, 48, 57 | 46, 45, 45 | 12, 14, 24 |
| | 100 ms | 247, 208, 221 | 45, 71, 52 | 23, 50, 23 | 17, 98, 18 |
| | 400 ms | 222, 244, 219 | 47, 51, 91 | 21, 26, 17 | 12, 13, 72 |
| | Rising to 400 ms; the worst of 8 steps | 18219, 21422, 26149 | 47, 82, 42 | 16626, 19823, 24549 | 12, 64, 22 |
| | The delay ends; the worst of 3 | 99, 97, 98 | 26, 40, 65 | 13, 11, 24 | 10, 20, 61 |

| Node CPU for each operation, µs | Before | After |
|---|---|---|
| `stall-node` | 248, 215, 206 | 215, 207, 214 |
| `stall-rack` | 271, 258, 258 | 253, 264, 265 |
| `stall-no-monitors` | 261, 250, 255 | 256, 264, 254 |
| `stall-node-delay` | 244, 218, 221 | 207, 217, 224 |
| `stall-rack-delay` | 291, 277, 285 | 262, 264, 285 |

The normal write p99 was 18.6 to 20.5 ms on both commits. The 4 s without monitors are the length of their outage.

A silent node is within 3 ms of its target of 40, but racks miss their 50. A killed rack misses it in every run, and its read stall rose from 21–23 to 25–29 ms. Three of the nine silent racks of `stall-rack` stalled for
74 to 91 ms, and none of the three without monitors did. Neither cause was investigated.

## Cost without faults

Three alternating runs of 4 s on 12 nodes, of commit 0244dab and of bd5fd52. The latter also has message validation, the client's new admission and the nodes' budgets, so this is not the takeover's cost alone.

| Workload | Thousand ops/s, before | After | Node CPU in µs, before | After |
|---|---|---|---|---|
| `peak-mix` | 682, 811, 861 | 806, 799, 842 | 26.6, 17.3, 16.7 | 17.9, 18.0, 17.2 |
| `peak-writes` | 251, 347, 383 | 299, 350, 367 | 82.2, 52.2, 45.8 | 62.4, 47.8, 45.3 |
| `peak-reads` | 1,763, 1,624, 1,827 | 1,657, 1,643, 1,749 | 6.0, 6.1, 5.9 | 6.5, 6.4, 6.2 |

Reads cost 7% more CPU at the median, against a target of 5%.

## Defects

| Found by | Defect |
|---|---|
| Simulator, 14 of 5,000 seeds | An evicted voter that had promised could get no new term, since the monitor took such requests only from current voters |
| Review | Admission compared epochs, so after a restore of etcd a voter with a lost epoch confirmed a boot that it had not seen |
| Review | A winner that was far behind asked for entries without the ballot's row, and the request was dropped |
| Review | Held groups used up the ratifications of each epoch |

Read leases were deleted for this rule, since a takeover would have had to wait them out. Their last commit is 0244dab.

## Commit 8ac4554, whole runs

These go with the runs under "Before and after".

| Whole runs | Measured |
|---|---|
| Write p99 and read p99 without a fault | 19–20 ms, 4.5–5.1 ms |
| Generator lag p99 | 1 ms at most |
| False takeovers in a run: node faults, rack faults | 0–3, 2–31 |
| Node CPU for each operation, heartbeats and probes included | 207–285 µs |

With 5 cores withheld, an earlier commit's requests waited for seconds.

docs/performance.md has `stall-node` and `stall-rack` of commit 51b1bd1. Silent racks now meet their 50 ms in all nine cases. A killed rack is slower than above (69 to 85 ms against 52 to 61), and so is a rack's
return (43 to 91 against 34 to 43). The host withheld more from those runs, and the two commits did not alternate, so it is not known whether the code is the cause.
