# A loop of conditional puts starved a completion

**Found by** model testing of the S3 gateway. Beside six clients that put its key with `If-Match`, a completion failed at its timeout.

**Cause.** A completion records the version that it replaces, so its key must stay unchanged during a synced write. A conditional put needs
only a read, and always won. It has seen the old object, so it cannot supersede the completion as a plain put does.

**Fix.** From its third attempt a completion stores an intent record, and conditional puts wait while that exists. No safety argument uses
the record. If its gateway dies, a put deletes it after 2 s, or else a sweeper, which takes it for the garbage of an upload.

An independent model tester of the fix found two defects. A copy onto itself waited for the record between its read and its write, and lost every
race while that group was unavailable; it now waits first. With 2,100 parts and a round trip of 40 ms, the 2 s passed while the completion read
its parts; it now writes the record after that, and succeeded in 11 s. That case needs 10 GiB of parts, and has no test in the suite.

**Rejected.** Writing the object without first recording the version: a gateway of an older release would reopen the upload without fencing
that write. Waiting for the record's group: conditional puts would need one more group.

**Cost.** One more read for each attempt of a conditional put, which takes 0.2 s if that group is unavailable.

**Repeated puts.** A completion with `If-Match` still lost against plain puts that kept writing the same ETag, since they read no intent record. Now each gateway thread
keeps the hashes of its last 1,024 or so pairs of key and MD5, and a put that repeats one waits as a conditional put does, at the same cost. Other plain puts read nothing more.

**Slow networks.** Another independent model tester showed that a put took a read of the record that lasted over 0.2 s for its absence. The three timeouts of the record now grow
with `Storage::GetReadLatency` above 100 ms, at most tenfold. On such a network the record of a dead gateway delays puts for up to 20 s.

**Tests.** `tests/s3/test_completion_on_slow_network.py`, `tests/s3/test_contended_completion.py`, `tests/s3/test_self_copy_beside_unavailable_intent.py`.
