# A deleted policy or lifecycle rule returned

**Found by** an independent model tester of S3 buckets, and by a model's reading of the manual against the source.

**Symptom.** A bucket became public again, and a deleted rule deleted objects, in two cases. A put had failed on full disks, and the later delete went through a gateway whose clock was 20 s behind.
Or the delete had reached 6 of 9 replicas, `declare-lost` took 2 of those, and the other 4 answered last.

**Cause.** Only the wall clock ordered a write after a failed one that its read quorum had not shown. And a read counted the empty or rolled-back replica of a restarted group like any other.

**Fix** (`bucket_documents.cc`).

- A write claims its sequence at 6 replicas before it gives the text to any, and takes a sequence above every claim that it reads. The claim is one group-local counter, `.s3/q/`, which all documents share.
- A replica stores the lineage that its writer knew before its quorum read, and counts only while its group has no higher one. A read needs 5 replies, 4 of them from such replicas. A repair raises the claim first.
- With fewer than 4 left, the document is not in force. A write then waits for all 9, since any may hold the highest sequence.

| Rejected | Why |
|---|---|
| The claim in the replica's metadata | Changing it rewrites the text, which a full disk refuses |
| 9 further keys for the claims | They hash to other groups, so a delete would need two different quorums |
| Trust in each replica whose version has the new term | A delayed write of an old revision gets that term too. It remains the rule for replicas of 0.3.0, which have no stored lineage. |
| 503 for a document without a quorum | An absent replica cannot be told from a lost one, so every bucket without CORS rules would fail in a cluster whose groups have all restarted |

**Cost.** A write takes one more read and one more commit in sequence. A read sends the same 9 requests. After `declare-lost` of most groups, owners must put their documents again.
Gateways of 0.3.0 ignore the counter and the entry, so no cluster version gates them; the time stays a lower bound of the sequence, for those gateways.

**Tests.** `RecordRollbackTest` in `src/gateway/buckets/record_rollback_test.cc`; `tests/s3/test_bucket_record_rollback.py`. The S3 simulator rolls back records and replicas (`record_rollback.cc`), and no longer lets a change that got 500 override a later one.
But 20,000 of its seeds catch neither of the two planted bugs, since it sees a document only through expiries. The unit tests catch both.
