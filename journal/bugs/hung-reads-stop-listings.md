# One disk whose reads hung stopped all listings

**Found by** an independent model tester of scenarios from other stores' bug reports. While that node received no write, every listing timed out and `status` said clean.

**Cause.** A listing needs every primary, and only syncs could mark a disk as slow.

**Fix.** A read of a record or a small payload that has run for 2 s counts like a slow sync, so the node loses its primaries. The limit is ten times that for syncs, since a scan is many reads.

**Test.** `tests/promises/test_hung_reads.py`.
