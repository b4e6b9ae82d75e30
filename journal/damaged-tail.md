# A damaged payload in a log tail

## The problem

A store that found a damaged payload in an unapplied entry cut its tail there. The member may have acknowledged that entry, so it had
to give up its identity, and with it its vote in every group. With one other node down, all shared groups stopped. The promise check
met this in 4 of 15 runs of its corruption scenario. It is likely after any crash, since each group's last writes are unapplied on disk.

## Options

| Option | Why not |
|---|---|
| Renew the identity for that group only | Members are per node, and the group would still stop with a second node down |
| Treat the payload as missing, and commit the entry as usual | If only this member had it, an unreadable version replaces an acknowledged one. Planted as `commit_damaged_entry`; seed 2 catches it. |
| Cut the tail and keep the vote | Loses a committed entry if its other holder is down. Planted as `drop_damaged_entry`; seed 2 catches it. |
| Have the primary resend the tail as a conflict | The store drops the later entries before it has them again, so a crash in between loses acknowledged ones |
| Keep the entry, repair it in place, and judge it in peering | Chosen (`docs/protocol.md`, rule O) |

Three details came from working through the cases, before any test failed:

- A new primary must judge a damaged entry before it copies it. Otherwise the next peering counts 2 holders and keeps the entry.
  `EntryThatNoOtherVoterHoldsIsDropped` changes the primary during the wait for that reason.
- A repair must not lower the durable index, which pair reads rely on. The acknowledgement waits for the repair's sync instead.
- One case must wait: only the damaged member is known to hold the entry, and the third voter is down. The entry may be committed, and
  may not. That stops one group, and only if the entry never reached the second live voter.

The simulator's payload invariant used to skip a corrupted version. It now requires 2 copies less the number damaged.

## A write that was acknowledged with no copy

A second reader of the promise check noted that a retry could be told "ok" for a write that was never on 2 disks. There were two ways:

1. One voter holds the uncommitted entry and its payload is damaged, and another voter's disk is replaced. The entry may have been committed, so
   peering keeps it. The retry then found its request in the log, with the result `kOk`.
2. `declare-lost` or `rebuild-map` commits the whole tail of one member, with its results. This needs no damage: one copy was acknowledged.

The simulator missed both. It never wiped a disk beside a damaged uncommitted entry, and it did not check acknowledgements in a restarted group.

| Option | Verdict |
|---|---|
| Drop the entry | Wrong if it was committed: an older value would be read |
| Repair from the retry, and answer "ok" once 2 voters report no missing payload | The doubt is in memory, so the next primary answers "ok" with one copy. One other lost payload would block the answer for ever. |
| Ask the voters for the payload before answering any duplicate | A new message, and one more round in ordinary failovers |
| Change the result inside the kept entry | Other holders keep the old result at the same position |
| Append the retry as a new write | Applied twice, under two versions |
| Append a refusal entry with the result `kOutcomeUnknown` before the no-op; rule X rewrites the results in its snapshot | Chosen. A request's newest entry already stands for it, also in the released versions, so no format changes. An ordinary peering pays one comparison. |

The retry also repairs the payload, so the key is readable again, but its answer stays "unknown". Rule X does not tell apart results that were
committed before it, since their payloads may be gone too.

One hole came from reading, not from a seed. Peering commits what two voters have acknowledged, which could be two damaged entries and only the
first of their two refusals. It no longer commits through such a refusal (`UnknownOutcomeTest`).

With the new fault and check, the old behaviour fails 28 (way 1) and 76 (way 2) of 20,000 seeds. Of 100,000 seeds, 604 keep an entry without a
payload; a retry repairs an entry in 230 and a record in 41. The first run failed 5 of 20,000 with timeouts. The 3 that I traced had the new fault wipe a
disk in a run that restores etcd, where no simulated operator names destroyed nodes. It is now off there, like the other faults that lose a disk.

A second reader tested that explanation with temporary changes to the simulator, on 100,000 seeds:

- The fault was on in those runs, and the operator named the node that `rebuild-map` reported as empty. No seed timed out. In 13 seeds a group started a
  new lineage, as `rebuild-map` intends beside a destroyed store, and each source held the newest committed entry. One seed failed the check of generations,
  which does not know that the operator gave up that node's new store.
- No primary answered "outcome unknown" in a group without a new lineage or a damaged payload, nor after one damaged copy without a lost disk.

## Absence on an untrusted disk

A voter whose log lacked the entry counted as proof that it had never held it. That is wrong after a rollback, and after a rebuild in an earlier peering: an
acknowledged entry was dropped with all later ones, and the older value was served. The stall mark had the same hole, since a disk can return to the state in which its log ended in one.

| Option | Verdict |
|---|---|
| Keep a durable flag "was rebuilt" | Covers no rollback |
| Wait for an operator | One object would cost a group |
| Count every untrusted voter as a possible holder | Chosen. A rebuilt voter is untrusted until it has caught up, so one rule replaces the special case for a primary's own rebuild. |

The price: after a power cut, a write that reached one disk, was synced there and is then found damaged makes its key unreadable until a retry, a put or `restore-previous`. Before, it was dropped.
A torn write is not affected, since the store cuts it. The simulator's check of payloads exempts such a write only in runs with an untrusted start.

That was too strict beside a stall mark. A primary that lost both followers to a power cut synced a write alone, and said so in its log. After damage to that write and the loss of one follower's disk, the key was unreadable
although the other follower held its acknowledged value. A trusted mark shows that a commit needed both other voters. It could be lost only if both lost their logs, which is the destruction of all its counted copies. So there an untrusted log is believed.

## The voter-change loop

With V = {A, B down, C's old store}, A started to promote C's new store, which no blocking set could acknowledge, and aborted after
5 s: 2 epochs each time, for ever. It now starts only if a blocking set of V is up.
