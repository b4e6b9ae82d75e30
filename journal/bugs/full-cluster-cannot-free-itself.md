# A full cluster could not free itself through S3

**Found by** two independent model testers, one of them as a new user.

**Symptoms.** After the delete of every multipart clip, puts still got 507 for an hour. A new lifecycle rule or a narrower policy got 500. `Expiration` in a versioned bucket could not write its delete markers.

**Causes.** The collector waited for the reader grace period whatever the disks' state. Only an empty document could use the reserve, and each failure of a document's write became `InternalError`. A marker was an ordinary put.

**Fix.**

- `EarlyCollector` lists the garbage records and collects them at once, while the gateway has answered 507 in the last minute or its map has a group with two full voters. The map alone does not suffice: a node with a few free megabytes refuses clips, and is not marked.
  A part's key is never written twice, so a reader gets its version's bytes or a closed connection.
- Documents use the reserve's share for rules, and a rule's markers and moves to the version `null` the smaller one for bulk writes. A document that all 9 replicas refuse gets 507.

| Rejected | Why |
|---|---|
| A rule of age 0 on the delayed cursors | A new rule scans each group's whole feed, waits for the next turn, and runs on a gateway that may not have seen the refusal |
| Every gateway collecting without turns | Each repeats the deletes, and deletes of absent keys spend the reserve |
| Collecting only the parts on full nodes | A put needs space in any group, and a gateway cannot tell which nodes are nearly full |

**What remains.** On a disk under about 200 MB the last chunk of a blob can take the whole reserve, and a new rule then gets 507. A document over the inline limit, a request's own delete marker and PutBucketVersioning need free space.

**Cost.** One refused put suspends the grace period of the whole cluster for a minute. Meanwhile each gateway reads one key every 2 s, and one of them writes it and lists a prefix. Otherwise a gateway only looks at its map.

**Tests.** `EarlyCollectorTest.*`, `RecordRollbackTest.DocumentThatEveryReplicaRefusesHasNoEffect`, `tests/s3/test_lifecycle_rule_on_full_disks.py`. The S3 simulator now also ends versioned seeds on full disks, and adds a rule there.
Its seed 4386 caught a first version of this fix, which answered a cancelled change with 503 although the change then applied.
