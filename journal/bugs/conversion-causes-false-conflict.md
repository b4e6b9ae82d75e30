# The conversion turned a quarantined put into a conflict

**Found by** an independent model tester of backup, restore and upgrade.

**Symptom.** An overwrite of a multipart object of 0.2.0 lost a fork. After the converter had run, `quarantine restore` reported a conflict, although no client had written the key.

**Cause.** The converter rewrites the older object, which gives it a version of the new lineage. The command took that for a later write.

**Fix.** If the object is older than a loss in its group, the converted record keeps its former version in the entry `s3.original`, and the command compares that (`GetClientWriteVersion`).
Comparing only the times, which the conversion keeps, was rejected: they come from different clocks.

**Cost.** About 20 bytes in each such record. **Test.** `tests/s3/test_upgrade_recovery.py`.
