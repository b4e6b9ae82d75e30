# The witness file, and witnesses in the simulator

[map-witnesses.md](map-witnesses.md) explains why nodes certify epochs. This entry covers where a node keeps its part, and how the simulator tests the whole.

## Where a witness keeps its state

A witness must sync before each reply, also while its store is opening, slow or out of space. A start can even wait for the monitors, when it asks whether a salvage is safe,
and those may need this very node for their quorum.

| Option | Result |
|---|---|
| A reserved group in the store | Rejected: no answer before the journal is replayed or while a full journal waits for space, and a snapshot of the map exceeds the inline limit |
| Write a new file and rename it | Rejected: needs free blocks and an inode, two syncs, and the whole state for each epoch |
| One file with two halves | Rejected: growth must move the live half, and needs a header with its own sync |
| **A log in one of two preallocated files** | Chosen: one write and one sync for each batch, also for a compaction. Growth is one `fallocate` of each. |

- **One checksum chain** ends the log at a torn frame and at the remains of an older generation, so nothing is zeroed. Its seed is the cluster and node ID.
- **Damage is not told from a torn write.** That needs a second sync for a commit mark. A log that loses a synced suffix is a rollback, which the restart quorum tolerates for f witnesses
  whatever its cause. A read error draws a new file ID, since the other file may be the older one.
- **A thread of its own.** On the journal's thread a witness would wait behind a full disk's retries, and add a sync to the queue of each failover's first write.
- **The injected sync delay precedes the write.** A kill during it drops the batch, which is what the test bed's `power-loss` needs, with no marker file. Unit tests tear every byte of an append and of a compaction.
- **The store opens beside the event loop**, as a blocking task. Its posted tasks wait until `Open` returns. That ended two known issues, in which nodes with bad index sectors and the monitors waited for each other.
  A wrong guess: that nothing depended on the old order. The test bed took an open port for a successful start, so `restart` stopped reporting a refused store. It now also waits for a flag in the fault file.

## Rule E6 in a running node

Marking the copies of a running node would mean resetting every group's log, peering, catch-up and held requests in memory. The node executes itself again instead, and marks them at its boot, before it loads any group.
It also sets the loss mark, since the abandoned history may have deleted copies that the certified rows still name. The epoch mark is reset last, so a crash repeats the step.

## The simulator

etcd's head is no longer the truth. The simulator records what any monitor regards as certified, and fails on a second successor of an epoch. Its own map edits go through the leading monitor.

The first version restored etcd at random times and in the middle of ballots, with random restarts, isolations and rollbacks. Of the model's 17 safety mutants that the product has, it caught 12 as forks within 10,000 seeds.
The others need two live proposers and a rollback at one exact moment, so two faults now follow the shape of the model's counterexamples:

| Addition | Mutants that it catches (first seed) |
|---|---|
| Split the proposer off with a minority; when the rest certify a record, roll one of them back and move it across | `ask_monitors_first` (148), `unnamed_monitor_uses_majority` (5,233) |
| Withhold the replies to a proposer until a rival has certified an epoch | `skip_own_acceptor` (501) |
| Check each promise against the durable file | `skip_promise_sync` |

`count_all_empty_stores` needs two wiped witnesses of three, after which no progress is promised. A unit test catches it. One seed seemed to catch `skip_promise_sync`, but as a stall: the planted bug had only shifted the schedule onto the third bug below.

It found no fork, and three ways to stop all epochs. The model has none of these parts.

| Seeds that failed | Bug |
|---|---|
| Up to 4 of 1,900 | All monitors restart while a node reports an epoch that the witnesses have only accepted. That report voids the restart quorum, so a refused prepare was never repeated with a higher ballot, and only a granted one shows the record. |
| 3 of 30,000 | A new leader named a witness whose file ID it had not heard yet. That one counted as empty, and one real wipe then exceeded f. |
| 2 of 30,000 | A `rebuild-map` that arrived just before the quorum timed out was queued as an ordinary change, and each repetition renewed it there. |

It also found a bug in rule Q, in 1 seed of 440,000. A result horizon of 0 was taken to mean that no result had expired, but the release of a blob has no timestamp. The first page of a catch-up then
omitted saved term ends, and an intact voter took its copy for diverged.

One more seed of 240,000 stalled within the rules. A delayed message of a dead process made a monitor name a file that had already been wiped, and a second wipe then exceeded f. Process nonces have no order,
so a monitor cannot tell which is the newer. It stays: it costs only `rebuild-map`, and needs a message that arrives after those of its sender's next process.

After these fixes and [one in rule Q](quarantine.md), the 200,000 new seeds from 5,000,000 on passed with full coverage. One failure is open, seen once in about 850,000 seeds:

- A streamed upload times out, unapplied, if its only holder leaves the row with an incomplete blob and then answers each request for a chunk with an error.

The simulator ran 55 seeds per core-second before, and 42 to 63 after, depending on the machine's other load.
