# One rule for modification times

## Problem

S3 conditions compare whole seconds, so a key's time must never decrease, and versions that are a second apart need different seconds, whatever the wall clocks do. Release 34df209 had two faults.

- **Each failover added a second.** A primary knew only of its own writes, so a new one moved every key of the current second to the next. After five pauses of 0.3 s a key that was written five times a second
  was 7 s ahead, and `If-Unmodified-Since` gave a wrong 412. The lead never shrank, because the key moved on at each boundary of the wall clock's seconds.
- **A purged tombstone lost its time** at a restart or a catch-up ([bug](bugs/s3-time-decreases-after-purge.md)). Two partial fixes kept tombstones on full stores, and a table of purged ones in memory.

The guarantee itself forces a hot key's time to advance at the rate of real time. So a lead can shrink only by the gaps between its writes, and the rule must not create one.

## Options for a failover

| Option | Result |
|---|---|
| One hybrid logical clock for the group: the highest time seen, advanced by the monotonic clock | No lead from failovers. But a clock that was once 10 minutes ahead dates *every* key of the group 10 minutes ahead for ever. This was my first choice. |
| Trust the wall clock after a failover | A clock that repeats a second gives two versions one second (`test_repeated_second.py`, with a failover) |
| Wait for the next second | Adds up to 1 s to a failover of a few milliseconds |
| Followers keep the old rule's intervals, which end with the wall clock's seconds | With 1 ms of skew, an entry sometimes arrives in the interval before its second. That still adds a second, more rarely, and it never shrinks. |
| Send the ages in the peering report | Exact, but changes the offer, which 34df209 must read |
| **Every member records when it first saw a key in each second** | Chosen |

Only the last was built; the others were rejected by the counterexamples above.

A follower sees an entry after its primary does, so it never advances a key earlier than the old primary would have. No lead accumulates, whatever the skew: in `ModificationClockTest`, 900 failovers between clocks that differ
by 400 ms never pass the faster one. A member that has restarted or caught up has no observation, and advances the key once, by at most a second. That lead shrinks, since each later second lasts until the first write after its deadline.

The cost is that an entry which arrives late looks younger than it is. That matters only if the new primary's clock is behind too, so a follower distrusts a time that is over a second ahead of its own clock. The rest
is stated in the fault model.

## Options for a purged tombstone

Exact answers need a set of all deleted keys, so any bounded rule is a floor for all absent keys. Two earlier floors were undone because one delete under a wrong clock misdated every new key.

| Option | Result |
|---|---|
| The highest time of all deletes | After a step, each new key gets the floor plus a second, and its delete raises the floor again. A group with constant churn stays ahead for days. |
| A replicated record | Full followers refuse it, and block the deletes behind it (the first failed attempt) |
| The result horizon of rule D | Needs no storage, but follows the clocks of clients, which may be 60 s ahead |
| A tombstone that is never purged, at the index of the purged one | Catch-up would carry it, but two records would share an index during a rebuild |
| **The highest time of the purged tombstones, in a local record** | Chosen |

Three things keep it from misdating keys. It counts only purged tombstones, which are normally 65,536 entries old. A tombstone has the time of the deleted put, so the clock of a delete no longer matters. And a floor that leads by over 15 minutes is
ignored and replaced. It stands in for a previous version in the same rule, so there is no second rule. Catch-up sends it in a message of its own, because a page's format is fixed.

At first that message was sent only for a floor above 0, and nothing noticed its loss. A connection that failed just before the last page left a voter without the floor for good.

| Option | Result |
|---|---|
| A new type of page with the floor in it | Every place that queues, prefetches or counts pages would need a third type |
| Repeat the floor with each page, or each append | Only makes the loss rarer, or costs every write |
| **Always send it, with the page's tag; ask again for a last page that lacks it** | Chosen. One small message for each catch-up, and one round trip after a loss |

A source of 0.2.0 sends none, so the receiver insists only from cluster version 2.

## Results

On a loaded machine, with one key written five times a second and its primary paused for 0.3 s every 3 s:

| Pauses | Lead with 34df209 | Lead now |
|---|---|---|
| 5 | 7 s | 0 s |
| 20 | Not run | 0 s after each |

The observations alone end the lead; the floor alone ends the decrease. An observation costs each member 33 ns at 1,000 S3 puts a second and 60 ns from 100,000 on, with at most 6 MiB a node; native puts record nothing. A put of a new key costs
its primary one more lookup. A checkpoint that purges writes one record for each group whose floor rises. Full stores now free all their tombstones.

The client's timestamps for duplicate detection are a separate mechanism, so `test_failover_after_clock_error.py` is unaffected.

## An independent test

**Found: a deleted key could get the second of its old version again.** All absent keys shared one entry among the observations, which expire. With the clock behind a floor in second S, every new key
got S + 1, and made that entry anew after each expiry. If a purge then raised the floor to S + 1, a key that had been in that second minutes earlier got it again, for up to a second, and `If-Modified-Since` missed the replacement. This came from reading the code; no cluster run hit it.

| Option | Result |
|---|---|
| An absent key never shares the floor's second | A full store may purge several times a second, and each purge would add a second to the lead |
| Give the floor the deadlines of the purged keys | Exact, but the store would have to know the clock |
| **Each member keeps its group's highest second, and when it first saw that** | Chosen. It never expires, so it cannot be made anew. Followers have it too, so a failover adds no second |

It costs 24 bytes for each group with S3 objects. A member that has restarted knows only the seconds that it has seen since.

| Check | Result |
|---|---|
| `test_times_and_listings.py`: pauses, kills and wipes of the primary, purges, and steps of 10 minutes in both directions | No time decreased or stayed for over a second, in 8 seeds of 12 rounds |
| `test_clock_step_after_purge.py` against that of 0.2.0 | Stricter: `>` for `>=`, no expected failure, and a case with wiped members. All 5 cases fail if the floor is ignored, so each does purge |
| The lost notice (`LastPageIsRequestedAgainIfItsTimeFloorWasLost`) | Fails without the receiver's check |
