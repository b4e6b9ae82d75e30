# A start advises erasing a store whose identity it cannot read

**Found by** an independent model tester of a node's start. While all reads of the device failed with EIO, the start called the identity damaged and advised erasing the directory. The store was intact.

**Cause.** `ReadIdentity` treats a read error like a wrong checksum, so that the next copy is tried, and the final message did not distinguish them.

**Fix.** If no copy is valid, `IdentityFile::Open` reads both files again and reports a read error as such. Only the error of a start that already failed changes. An error that ends between
those two consecutive reads still gives the old message.

**Test.** `tests/promises/test_unreadable_identity.py`.
