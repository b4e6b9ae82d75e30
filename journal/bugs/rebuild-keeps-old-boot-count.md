# A rebuild from a node's map kept an old boot count

**Found by** reading the rebuild.

**Symptom.** After a restore of etcd, a disk that had gone back to its state at the snapshot passed as intact.

**Cause.** The ledger came from the snapshot, although the fetched map showed a later boot of that node.

**Failed attempt.** I counted that boot. But a process that registered in a lost epoch and never got the reply sends exactly the same request, and it then lost its intact store (simulator seed 66792).
Boots share an epoch, and a tester of the fix showed two such voters, whose groups then needed `declare-lost`. The map holds no boot nonce that could tell the two apart, so I undid the change.

**Fix.** The two need not be told apart. The harm was the old disk's stop record, which made it a trusted voter (rule O): it peered with a stale voter, and the write on the third was lost. A stop record relies on the boot count, which a
rebuild cannot know. So a `BootRequest` now states its proof. The rebuild marks the ledgers of the booting stores, and a monitor registers such a node only after it has discarded its proof.
The store keeps its ID and its votes, as after a power cut, a case that the model and the simulator already have.

Comparing the store's epoch mark with its incarnation in the map would be narrower. But it misses the rebuild from a snapshot after all nodes have restarted, which lost the same write.

**Two holes in that fix,** found by an independent model tester of it. Each lost the same write.

| Hole | Fix |
|---|---|
| The first version kept the proofs if all were proof files. But a node that had moved, and returns to its former machine, finds a file that matches its older disk. | Every rebuild revokes the proofs. Beside a named node, a proof file keeps a group off the list only if no store has seen an epoch that the map lacks. |
| A node of 0244dab trusts its stop record, and cannot be told otherwise | Beside such a node the rebuild needs the logs of all nodes, and restarts a group from its highest log unless two agree, as beside a destroyed store. Refusing its boot would have forced an upgrade in the middle of a recovery. |

Proof files also kept [endangered groups off the list](former-machine-is-not-listed.md).

**Cost.** After a rebuild, a group with a restarted voter waits for all its voters once, and a boot takes one more round trip.

**Test.** `test_a_disk_that_goes_back_with_etcd_and_the_backups_does_not_replace_a_write`, with both kinds of map and with a former machine, and `test_an_older_disk_of_the_old_release_does_not_replace_a_write`. It replaces a test that asked for a new generation, which only the failed attempt can give.
