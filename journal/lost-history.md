# A store that keeps its ID but has lost history

Damage no longer renews a store's ID (`index-damage.md`). Several rules still assumed that a store with a known ID remembers what it did. Each case below
was found by reading, and then reproduced by a test that its planted bug fails.

## A lost group looked like an empty one

With the index gone, a group that has no operation left in any segment is simply absent. The node created it again with an empty log, as an untrusted voter.
Beside a destroyed store, that voter and a stale one peered, and an acknowledged write vanished with no `declare-lost`. With 2 voters it could peer alone, on nothing.

| Option | Verdict |
|---|---|
| Renew the store ID after the loss of the whole index | The groups whose position the journal still proves would stop counting too |
| Count no untrusted voter with an empty log | A voter of a new cluster has one, and would need `declare-lost` after a power cut and one lost disk |
| A field in the identity | The node must clear it after its own mutations are durable, which needs a new call and a sync |
| An empty reserved group as a mark | Chosen. The store keeps a prefix of the mutations, so the mark outlives a crash exactly as long as it must. |

The same mark tells the monitors that the node's newest epoch may be outdated.

## The source of a lineage started it twice

A source whose disk was rolled back to before its adoption adopted again. Both snapshots have the same term, so the second passed for a prefix of the first, and the catch-up skipped a record.

| Option | Verdict |
|---|---|
| Adopt only in the process that was inspected | `rebuild-map` starts lineages before any node has booted |
| Rebuild after each unproven adoption | If the other voter crashes before its sync, nobody has a history |
| Clear the source in the row once the lineage serves | Another epoch, and a window remains |
| An unproven source waits until the other voter reports that it has no copy | Chosen. An untrusted voter needs that report to peer anyway. |

A primary without history now sends its own report to the source, since the monitor may appoint either. A damaged source never adopts after a restart: it cannot tell what it lost.

## A new lineage destroyed an acknowledged value

In seed 254400 the source of a lineage held the only copy of an unacknowledged put, with a damaged payload. It committed that entry, which replaced the intact, acknowledged value.

| Option | Verdict |
|---|---|
| Leave it, since the operator has confirmed a loss | The earlier choice. But the value was intact until the command ran. |
| Skip the damaged entry | The source cannot tell whether it was acknowledged. Another survivor or a retry may still repair it. |
| Retain the previous value before the adoption, as peering does | Chosen. The key stays unreadable until `restore-previous`. An adoption without a damaged entry does not wait. |

The seed failed for another reason. The simulator overwrites the keys of lost groups before it waits for a clean cluster, and this loss was confirmed during that wait.
It now also overwrites them if such a group starts its lineage with a missing payload.

## A rebuild gave up the position that peering needs

A damaged voter counts beside an intact log that is as new, but only while it knows its position, and its rebuild erased that first. The position of a damaged log claims no
records, so the log now stays until the last page. A voter that has lost its history also counts as a possible holder of a damaged entry, as a destroyed one does.

The review found something worse. `declare-lost` looked only at groups whose stores were gone according to the map. A group with one destroyed, one damaged and one stale voter could neither peer nor be
restarted. The command now inspects every group, and its plan tells the monitor.

A damaged copy ranked below every other, so a learner with one record would have replaced it. It now yields only to a whole log of its lineage. Neither choice is always better, so the plan says
what the chosen damaged copy may show, or that a newer damaged one will be erased.

## Witnesses of rule E

With voters {A, B}, A alone can move the group to {A, D} in lost epochs. If A then boots on an empty disk and D is down, B served old values. Ending A's holds was meant to let a
disk be replaced. They now pass to all silent nodes instead, so they still end once every node has reported.

In `rebuild-map` the log with the highest term won. But a pair that never stored a lost term can continue the older one, and commit more than that log has. The group now restarts
from the best log of a store that never saw a lost epoch. It is listed as at risk.
My first rule took any higher term of a witness for a lost one, and restarted a sound group in 1 of 10,000 seeds. It now looks the term up in the skipped epochs.

The same comparison happens in ordinary peering if that store runs and reaches its peers but no monitor. That needs a restore of etcd with all backups, and a voter that lost its unsynced epoch mark
just after it reported. `lost-terms.md` reproduces and closes it.

Seed 110579 diverged because a settled group was not held. It still does with the planted bug `hold_no_settled_group`, and passes without.

## What was left as it is

| Doubt | Why |
|---|---|
| An unreadable sync mark reads as 0 | It only decides whether a damaged last batch counts as torn. Dropping that batch lowers the durable sequence, which voids the proof file, and a stop record is in that batch. So the store is untrusted, as after a rollback. |
| A monitor does not start if its backup's inode is damaged | It names the file, the other monitors lead, and `status` shows it as down. Another `--map-backup-file` starts it. Starting by itself without the backup would discard evidence of lost epochs. |
| No previous value is retained if the lost write is a blob | Its entry exists only after a pair has confirmed the blob, so a commit is legitimate. Losing both afterwards is the destruction of all copies of the current version. |
| None is retained under rule X by a source that is damaged or in a catch-up | The first may lack the value, and the records of the second occupy the indexes after its log |
| None is retained after 5 s | Both voters that can hold the value have reported by then, so this needs damage to all its copies too, or an exhausted disk. Waiting for space would block the deletes that free it. In that case the older value is lost with the newer. |
