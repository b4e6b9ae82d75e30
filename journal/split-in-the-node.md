# The fork of a group in a node

A split is a change of term (docs/protocol.md, rule Y). The design predates batches, log-only copies, the quarantine and the feed. This entry records what the node does differently, and why.

## Entries of the sibling

The design kept a sibling's entry in the tail, and had the store ignore it. Then every reader of a tail must know the range: feed statuses, recent changes, the quarantine, the value retainer, the verdict on damaged entries,
and the store's apply. A damaged entry of the sibling would also block both children.

Instead the fork *restricts* each entry once. A foreign write becomes a no-op that keeps its position, request and result. The result depends only on the entry and the range, and nested restrictions compose. So all members hold
equal entries, whenever and however deeply they fork, and no later code changed. A batch may mix a foreign key with a group-local one; its first remaining side record then becomes the entry's record.
Refusals have no key, and stay whole in both children. Each releases only that child's claim.

A child may commit an inherited entry that its sibling truncates. That is harmless, except for a group-local write, which the gateway must therefore count only for the group that answered.

## A running group

Loading the children as at a boot would have reused code, but a boot takes the whole tail for durable. As the mutant `fork_takes_tail_for_durable`, that leaves a committed entry on one disk within 48 seeds. It would also
drop the committed entries in memory, and so send each follower that lags by one append into a catch-up. So `GroupLog` and `Replica` have a constructor that copies the parent.

With 1 ms messages and 8 ms syncs, a write that is sent at the map change is acknowledged after 12 ms in the scripted cluster: four messages and one sync, like any write, since the reports overlap the request. That is the floor.
The client's `kSplit` and its fetch of the map add two round trips. Real processes were not timed here.

## Marks

Seven kinds of local records name a group. One table now lists them, so that a new kind cannot be forgotten at a fork.

| Order | Problem |
|---|---|
| Copy, fork, erase | A crash leaves marks of groups that do not exist, or of the parent for ever. A salvage that repeats a lost fork gives a log-only child no mark, so it passes for whole. |
| **Fork, then move; a boot moves what is left with any ancestor** | Seven lookups for each ancestor at a boot |

Unproven versions move in the same step. That step is not bounded, but only a salvaged copy has any.

## What must not look like a denial

"I do not hold that group" was a denial of a payload, and denials from all holders prove a loss (rule O). A retired group and an unknown child now refuse instead.
Requests for an unknown child wait for the map, also those of clients: a refusal would cost a backoff, and an upload would drop the voter.

## Maps from peers

If the monitors fail after telling one of two voters about a split, the group has no pair. So a node asks the peer that named an unknown child. That peer may be of an abandoned history, so the node takes only
epochs that directly follow its own: no snapshot, and no skip. A member of a retired group needs no new message either. It gets a row notice for a leaf, which is an unknown child to it.

## Abandoned splits

After a restore, a store may hold the children while the map has the parent. A join in the store would be a second mechanism of the fork's size. Leaving the children unmapped would hide acknowledged writes from rule Q.
A split is safe at any time, so the node has the monitors split the group again, and is absent from it until then. That cannot work if the restored map is below cluster version 3.

## What the simulator found

The checks keep one log for each leaf, and restrict entries with their own code. No seed has shown a lost write or a stale read.

| Failure | Cause |
|---|---|
| A change stream is stuck after a site restore (5 of 21,500 seeds) | Clients refused every map without a split that they knew |
| A copy of an abandoned split stays (2 of 21,500) | The monitor took the request only from members, and not from a former holder |
| Overlapping groups after a crash (1) | The memory store made a child's blob durable although its parent had never been |
| A log-only voter without a source (1) | The fault injector judged "another copy exists" by payloads, and splits make groups without any |
| An idle group stays degraded (1 of 20,000, without a split) | An old bug: a late reply marked a whole voter as log-only, and nothing asked again |
| A false `loss` in a change stream (2 of 10,000) | It appeared with the fix of the first row |

Random seeds did not catch four mutants within 1,500 seeds, and these have scripted tests: `proof_trusts_children`, `boot_leaves_marks_with_parent`, `deny_payloads_of_retired_group` and `quarantine_reads_retired_group`.
`fork_resets_trust` and `swap_applies_to_child` need over 1,000 seeds, and have pinned scenarios. The model's `child_keeps_parent_id` and `children_take_highest_cursor` are not planted in the code.
With the range check on reads, a client that rehashes keys gets an error instead of "absent".

The design's models run on the shared breadth-first search, and visit the same numbers of states. The gate's configurations take 58 core-seconds.
