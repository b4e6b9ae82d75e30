# A witness with an abandoned epoch blocked a restart of the site

**Found by** `test_fork_campaign.py`, seed 7311, on a loaded machine.

**Symptom.** A late node returned after an override and the cluster became clean. All servers crashed 0.4 s later, and then "the 3 witnesses form no quorum without the nodes 2".

**Cause.** The witness file of node 2 still ended at the abandoned epoch. Only the leader's memory records that an epoch is abandoned. A new leader must certify an epoch before it may overwrite
the file, and a restart quorum of three witnesses needs that file. Two things delayed the overwrite; the logs do not show which of them did in this run:

| Delay | Fix |
|---|---|
| The leader ignored a reply that arrived after the other witnesses had certified the epoch, and each epoch postponed the idle update by 200 ms | Any reply with an abandoned epoch starts the transfer |
| A transfer that was lost in a crash of the node was repeated only after 1 s | A new process or connection resets that timeout |

**A later fix.** A restart of the site before the overwrite needed another override. Overwriting every epoch that the state has skipped was rejected:
a monitor that has loaded the abandoned history could then overwrite the continued one. Recording abandoned epochs in the state misses a node that has never reported.
The leader now overwrites a file of another history without a quorum if etcd and most of its own witnesses hold its history, and it sees no such majority for the other. That needs two certified histories, so it never happens within the fault model.

**Tests.** Three cases of `ForkTest`, and `test_restart_beside_abandoned_witness.py`.

## A failure of the same run that was no bug of Kaskade

`test_a_restore_beside_an_isolated_etcd_member_loses_no_write[True]` timed out because etcd committed nothing. Under load, etcd had held elections between the copy of its data and the isolation
of member 2. After the links healed, that member (term 5, index 68) won an election against the restored ones (term 4, index 84). The test now raises the term of the restored members before it heals the links.
One run with forced elections and without that step passed, so the cause is known from etcd's logs only.
