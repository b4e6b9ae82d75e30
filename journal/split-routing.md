# Splits outside the node: the map of leaves, clients and consumers

**Problem.** The map was a vector indexed by group ID, and a key's group was its hash scaled by the vector's size. About 200 lines in the product, the tools and the simulator indexed by
group or looped to the count. A split retires an ID, so each of them would have read a wrong row or skipped a group.

## How a delta retires a group

Below cluster version 3 every byte must stay as in 0.2.0, and the codec has no optional fields. A snapshot needs the root count G, since it has only leaves.

| Option | Verdict |
|---|---|
| A second delta type and message | Every follower, the publisher and the epoch record would handle two types |
| Rows without voters as tombstones; G = rows − 2 × tombstones | Twice the rows at 80,000 groups, and each of the 15 loops over a delta's rows would have to skip them |
| Deriving G from the IDs | Possible if the rows are in hash order, but obscure |
| **Rows of descendants retire their ancestor; G is in the upper half of the settings' version field** | Chosen |

The field is a varint, so its bytes change only with the first split. Then it overflows the 32 bits of an old decoder, which is a second barrier behind the refusal of old programs:
they accepted appended rows, and would have rehashed every key. The epoch record, etcd's snapshots, backups and `rebuild-map` needed no change at all.

`LeafTable` has no `size()`, on purpose. A loop up to the count does not compile, also in the branches that were open when it landed. The compiler did not find the vectors beside the map:
the monitor's reports, the builder's edited rows, the client's read counters, and its admission lanes, which I missed in the first pass.

## Clients

Each operation gets one call, before any other event, when the set of groups changes. So none ever holds a retired ID, and a lookup can check that. A read or write only recomputes its group; the child's
new term then sends it again, like any appointment. A queued request stays in its parent's lane, which is only scheduling state.

Found by reading, before any test ran:

| Case | What would have happened | Now |
|---|---|---|
| An index server omits an upper child, and the client lacks the split | The client chose the groups whose *first* hash is in the range, found none, and lost those keys from the page | It lists each group that overlaps the range |
| Slices were equal counts of groups | Each split would have moved the bounds, and clients and servers would disagree on them | A slice is whole roots |
| An index server restarts after a split | Its stored cursor matched no range, so it copied the group again | Children take over the stored cursor and its stale generation |
| A change stream restarted its round at each split | With a split a second, a large cluster's stream would never be current | Children continue the round of their parent |
| A cursor is saved by a client with a newer map | `kInvalidArgument` | The stream waits for the map |
| `DeleteBucket` restarted its pass over all groups at each split | `SlowDown` for as long as the policy runs | It continues in the children that the write missed |
| A gateway with an older map takes a lifecycle turn | It found no state for the parent, and saved new ages for both children | The parent gets the lower positions of the two |

**Wrong guess.** I let no snapshot undo a split, reasoning that there is one map history. The simulator's site restore abandoned a split within its first 1,500 seeds, and the client refused all later maps.
My first fix let the snapshot of any monitor that the client had asked undo a split, and let any monitor's reply settle that a saved cursor was ahead of the map. That was wrong too: in 4 of 20,000 seeds a lagging monitor
made a stream report a false `loss`. Epochs cannot tell the cases apart, since an abandoned history may have the higher ones. Now a monitor says so itself, with `EpochDenial`, and a cursor holds the epoch to ask about.
An index server that keeps running also undoes such a split. `test_running_server_undoes_an_abandoned_split` covers that on real processes.

## Lifecycle ranges

A group belonged to the one of 256 ranges that has its first hash. Below 256 roots an upper child lands in another range, whose checkpoints know nothing of it, so its objects would have begun to age again.
A handover would have to translate checkpoints between two independent clocks. Instead a range has all leaves of the roots that start in it. With at least 256 roots, which `init` defaults to, that is the same.
The cost is with few roots: 48 that grow to 80,000 groups give 48 states of 1,700 groups each. The unit test bounds 312 groups with a year of checkpoints by 500 KB, so such a state has up to 2.7 MB.

## The stall

The floor is one peering and one write after the client has the map. [performance.md](earlier-figures.md#splits) has the figures: up to 10 groups of one node split within the control's own stall, 23 to 37 ms.

My first workload split all 32 to 52 groups of a node in one epoch, and **missed the target**: 56 to 69 ms, with 22 to 50 takeovers each time. Nearly all of the slowest groups had that node as their primary; the others stalled for 32 to 44 ms.
So it probably pauses for longer than the 3 ms after which a third voter offers a ballot. I did not profile that. A fork copies the results and splits the changes since the last checkpoint, on the event loop.
The policy gives a node at most 10 splits in an epoch. The command is one epoch, so that it splits all its groups or none, and `--all` pays this stall.
