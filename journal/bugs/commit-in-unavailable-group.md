# A large put to an unavailable group kept its memory and outlasted its timeout

**Found by** an independent model tester of the clients. After a power cut, a group waited for its absent voter while the other two served transfers of other groups.
An S3 put to a serving group then waited 35 s for memory, and a native put with a timeout of 3 s ended after 65 s.

**Cause.** The commit of a blob takes any chunk on its voters' links as a sign that it only waits for a slow link. It excepted only a group that the map shows without a quorum.
The first symptom came with the third fix in [s3-queued-uploads-cancelled.md](s3-queued-uploads-cancelled.md).

**Fix.** For about 4 s after the primary has answered `kNotServing`, a commit neither counts as being served nor extends its deadline behind chunks. A new term ends that.

**Cost.** After a single refusal, a commit on a slow link can lose its memory within those 4 s if that is scarce.

**Test.** `tests/s3/test_uploads_to_held_group.py`, `tests/cluster/test_put_timeout_in_held_group.py`.
