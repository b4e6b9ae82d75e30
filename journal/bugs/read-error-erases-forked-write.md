# Read errors of 20 ms erased the last copy of a put instead of quarantining it

**Found by** an independent model tester of the history and the salvage.

**How it showed.** A put lost a fork, and reads of its payload failed with EIO while its only holder moved it to the quarantine. The version stayed there without a payload, and the rebuild erased the bytes.

**Cause.** The copy took every failed read for proof that the payload was gone. Blobs and the unproven versions of a salvage had the same rule.

**Fix.** After a failed read the quarantine asks the store for the cause. Only a wrong checksum or an absent payload lets the group drop the version. After a read error the group keeps it, and the copy is repeated every 500 ms,
behind the other versions. `quarantine discard` gives up a version that stays unreadable, and the rebuild then continues.

**Rejected.** A limit on the attempts only moves the loss to longer errors. Passing the unreadable location to the quarantine's record would not delay the rebuild, but needs a new journal operation, and does not work for blobs.

**Cost.** None without read errors. With one, that copy of the group stays unfinished until the error ends or the version is discarded.

**Test.** `test_unreadable_payload_stays_in_its_group` in `tests/cluster/test_quarantine_evidence.py`.
