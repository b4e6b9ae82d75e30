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

## The voter-change loop

With V = {A, B down, C's old store}, A started to promote C's new store, which no blocking set could acknowledge, and aborted after
5 s: 2 epochs each time, for ever. It now starts only if a blocking set of V is up.
