# A lost term meets the restored history

etcd is restored together with all map backups. In a lost epoch, P was appointed to term t1. V reported to P, and crashed before its epoch mark was synced. P appended an entry
of t1 and reaches no monitor. V and W report no lost epoch, so the settled group is not held.

The gap was found by reading. I expected admission (rule T) to exclude V, and it nearly does. But if V had confirmed a down mark of P before the snapshot, W admits it to the old term t0, and they commit.
`LostTermTest` and `LostTermRowTest` reproduce three ways to lose an acknowledged write, each of which reads the previous value:

| Case | Cause |
|---|---|
| P sends its row | t1 is above t0, so W follows P |
| The lost epochs include a change of the leading monitor | t1 may then be above the new terms too, so no admission is needed |
| P had its row from V's report, and later gets the new map | The new epoch replaces t1 in its mark, perhaps before a status has claimed it. Its log then wins the next peering. |

| Option | Verdict |
|---|---|
| A sync before each report | Adds a sync to every failover and ratification |
| Count no witness that restarted without a proof | A killed process keeps its proof and still loses the mark. A hold also stops only changes of the row, not commits in t0. |
| The epoch mark in the proof file | Helps only after a process crash, and not where P alone has seen a lost row |
| A new term above every lost one | Skips are random, so no bound is known |
| Ignore a row that the node's own map has skipped | Chosen. The map's row of the group shows this, so nodes need no list of gaps. |
| Defer a message from beyond a skip until the map arrives | Chosen. It covers a lost term above the map, and keeps a peer's incarnation from replacing a lost epoch in the mark. |
| A skip voids a confirmed down mark, as a snapshot does | Chosen, for the third case. V then needs P's confirmation or a new term, which is above t1. |

My first version had only the checks of the row. They miss the third case, although a voter's report is the usual way in which a new primary learns its row. That version also made admission to a term without ballots wait for the map.
Its planted bug was no longer caught once incarnations were deferred, so I removed it.

Dropping a distant message would delay the first failover of each new leading monitor by a resend, so up to 1,024 wait in a queue. The remaining cost is that this failover waits for the map on both voters.
In 12,000 seeds, 7,912 deferred a message and 7 rejected a row, all 7 after a restore. I did not measure the delay on real processes.

## A lost epoch that passes for a late map

A lost epoch at most 256 epochs ahead of a node's new map was accepted, and the skip was drawn from 2^30 values: 1 in 2 million.

| Option | Verdict |
|---|---|
| A random 64-bit ID for each leader's range | Exact, but rows, claims and maps would all have to carry it, and their released encodings cannot grow |
| Epochs from the wall clock | A clock that outruns the random skips of all leaders uses up the 62 bits in decades, and one wrong clock does so at once |
| Defer every row that is ahead of the map | Puts the map into every appointed failover, and gains only the factor 256: the two ranges can still overlap |
| Longer skips for every leader | 2^44 epochs each would last for 256 leaders |
| A long skip only where a restore can go unnoticed, and a window of 16 | Chosen: 2^-40. That is a leader which has seen no commit since it loaded the store, `rebuild-map`, and the jump to ballots. |

A long skip takes at most 1/128 of the numbers left below 2^61, so it shrinks by a factor of e in 256 restarts of all monitors, and ends at the short skip. Before the jump to ballots it has 2^35 values, since it stays within an [era](bugs/old-node-follows-lost-term.md#a-delayed-message).
It costs one or two more bytes for each encoded term. This is 2^24 times more likely than a collision of two given 64-bit IDs.

## Terms without ballots

A term from before the jump to ballots
has no admission evidence, so the third case was open during the upgrade from 0244dab.

| Option | Verdict |
|---|---|
| Evidence for those terms too | The primary or the restarted voter may run the old release. Only the monitors are known to be new. |
| A new term at the voter's boot | An old node still follows a lost term that is higher |
| Delay the boot until the silent voter reports | Stops all groups of that node |
| Hold the group, and appoint the silent voter | It would lead under the stored voters, although it may know newer ones |
| Hold the group, and appoint the restarted voter in the epoch before its boot | Chosen. No primary resumes a term from before its boot, in either release, so nothing commits. |

The model then showed that the hold is not enough: P can report to the monitors, and hear of the lost term from V only afterwards. So the first boot of a voter after any skip also starts a term, which is above
the lost one unless the lost history had a long skip too. In that case a current node defers P's row. A node of 0244dab [does not](bugs/old-node-follows-lost-term.md).

The price: if all monitors and a voter restart during an upgrade while another voter is absent, their common groups wait for it, or for `trust-disks`.
