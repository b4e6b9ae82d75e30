# A rebuild from a node's map kept an old boot count

**Found by** reading the rebuild.

**Symptom.** After a restore of etcd, a disk that had gone back to its state at the snapshot passed as intact.

**Cause.** The ledger came from the snapshot, although the fetched map showed a later boot of that node.

**Failed attempt.** I counted that boot. But a process that registered in a lost epoch and never got the reply sends exactly the same request, and it then lost its intact store (simulator seed 66792).
Boots share an epoch, and a tester of the fix showed two such voters, whose groups then needed `declare-lost`. The map holds no boot nonce that could tell the two apart, so I undid the change.

**Open.** The rolled-back disk loses writes only if their other holder fails before the groups have peered after the rebuild. A monitor or a backup that saw the boot prevents it.

**Test.** `test_a_disk_that_goes_back_with_etcd_and_the_backups_is_recognized`, which is expected to fail.
