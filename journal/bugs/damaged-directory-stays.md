# `damaged/` was never deleted

**Found by** a model's review of the manual, which told the operator to remove it. After the loss of an index it can hold gigabytes of blobs.

**Cause.** The store cannot tell whether those files are last copies.

**Fix.** The node decides, in `DamagedFileExpiry`: a day after its boot, once all its copies are complete and trusted and its quarantine is empty, it has the store delete the directory and the packed blobs without a group.
If any group of the map has been restarted, it keeps them, since the salvage may have lost this store's whole copy of that group, and the node does not know which came first. An operator has run `declare-lost` or `trust-disks` then, and removes them too.

**Cost.** One check of the node's groups every 86 s, from the second day until it passes.

**Tests.** `DamagedFileExpiryTest`, `SalvageTest.RemovalOfDamagedFilesFreesOnlyTheBlobsThatNoRecordHasTaken`.
