# A start advises erasing a store whose identity it cannot read

**Found by** an independent model tester of a node's start. While all reads of the device failed with EIO, the start called the identity damaged and advised erasing the directory. The store was intact.

**Cause.** `ReadIdentity` treats a read error like a wrong checksum, so that the next copy is tried, and the final message did not distinguish them.

**Failed attempt.** If no copy was valid, `IdentityFile::Open` read both files again and reported an error of that read. An independent model tester of the operator's tools
ended the errors between the two reads, and got the old advice in 6 of 6 runs.

**Fix.** `ReadSealedBlock` returns the status of its read, and `ReadIdentity` reports a read error as such if no copy is valid. A directory without segments whose identity is
unreadable now fails its start too, instead of getting a new identity.

**Tests.** `tests/promises/test_unreadable_identity.py` and `test_passing_identity_read_error.py`.
