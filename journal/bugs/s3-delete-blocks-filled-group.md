# An S3 delete blocked its group on filled file systems

**Found by** an independent model tester of the clients. While another program kept the nodes' file systems full, one DeleteObject got 500, and all later writes of its group waited, native deletes
too (P12). On file systems that were filled once, each S3 delete took 1.2 s.

**Cause.** The fix in [s3-time-decreases-after-purge.md](s3-time-decreases-after-purge.md) appends a record of the tombstone's time before the tombstone. That record is a put, which a follower
at its write limit refuses or delays. A catch-up skipped it likewise, and so could not finish.

**Fix.** At first followers and catch-up took that record whenever they took deletes. Then the record was removed, since it also misdated keys.

**Cost.** None. A node still acknowledges nothing once its journal needs a block and the other program has taken the reserve files' space too, as docs/formats.md says. On tmpfs, where the journal
allocates nothing in advance, that happens within 4 KiB of entries.

**Test.** `tests/s3/test_delete_on_filled_disks.py`.
