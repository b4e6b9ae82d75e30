# An independent check of listings, usage and changes

A tester that wrote none of the feed, the index servers or the gateways' role checked them on real processes, an hour after they had landed.

## Pages in the benchmark's history

`bench` checked only the order of a native page, and the status of an S3 page. A page is a read of each key in its range, so 2,000 pages a second
are 2 million operations a second.

| Option | Memory at that rate | What it misses |
|---|---|---|
| Keep each operation | 80 MB a second | Nothing |
| Keep 16 keys of each page | 3 MB a second | 98% of single stale rows |
| Keep each page's differences from the previous one, and replay them | 8 bytes for each key and client thread, and the replay's output | Nothing |
| **Keep the ends of each run** | 16 bytes for each page; 16 for each key, and two operations for each of its versions | Nothing with one generator |

The first three are estimates. The last takes 21 µs for a page, and kept 164 MB after 120,000 pages over a million keys with 1.2 million overwrites. A *run* is a sequence of pages that agree on a key. The checker uses only two facts about the reads of a value: the earliest end and the latest start.
So those two pages imply the others. For an omission that is true only between two deletes. A key that no page shows from its put to its delete would leave one run, whose ends are both right.
So the start of a delete ends the run. A unit test compares the verdicts with and without the reduction on 3,000 random histories.

An S3 page has no metadata. The ETags of the puts' responses would not do, since a put of unknown outcome has none. The check therefore computes the MD5 of each put of a listed key,
which also checks the gateway's ETags. Empty objects share an ETag, and such an entry proves only presence.

`tests/s3/test_listing_check.py` shows that the check can fail. During a load of only listings, another client adds a key, removes one, or replaces one, and then undoes that. No get can notice it.

## The promises

| Promise | Check |
|---|---|
| Each key of a page is linearizable, through any fault of nodes, monitors and index servers | `tests/listing_campaign.py` |
| Index servers and nodes give the same pages | The end of each round; `test_listing_edge_cases.py` |
| A server's data may be old, wiped or foreign | The campaign; `test_index_after_loss.py` |
| With an unavailable group a listing fails within 5 s, and names it | `test_index_servers.py` |
| `usage` is right when it says so | Against a listing, in all of these |
| `changes` shows each completed write, in order for each key; `rescan` and `loss` show each gap | The campaign's consumer; `test_index_after_loss.py` |
| The client key reaches no S3 object | `test_gateway_role.py`, `key_access_test.cc`, `test_lost_write.py` |

## Findings

**A restored site kept its lost keys in the index for ever.** After a restore of all disks and etcd, or after a cluster was created again with its `cluster_id`, an index server listed keys that no get found,
and omitted live ones. `status` called it current, `usage` was exact, and `changes` showed no `loss`. Seven of the first ten cases failed. There were three causes.

1. A cursor noticed another history only while that log was shorter than its own position.
2. A status had no term. So a log of the same length, which is usual for an idle group, counted as covered.
3. The new history may have lower epochs. A running server then ignored each reply for its lower incarnation, but counted it as a confirmation of the old statuses.

| Option | Why not |
|---|---|
| Tell operators to erase the index | The data is called disposable, so it is in no backup and survives the restore. Nothing shows the mistake. |
| Store an epoch, and ask whether it is abandoned | The map may not have changed since the backup. |
| Copy a group again after all its voters have restarted | Each power cut would cost a full copy. |
| Read the last 256 entries again, and compare their terms | Overwrites hide a fork. |
| **Have the voter check the cursor's last request against its term ends (F6)** | |

Rule Q already keeps those term ends. The check costs one page query for each group and change of term in which the group has had a write. It only makes a cursor ignore pages or start again, so the model is unchanged.
It cannot judge a request from before the last 128 terms with writes, and assumes as rule Q does that two histories share no term. A process that has seen higher epochs still needs a restart, but until then it confirms nothing.

**An index server and a node disagreed on short keys with the routed prefix.** A key with fewer than 8 bytes after that prefix is not routed, so a node showed it. The index server sought past the whole prefix.
Both now hide it.

**The client key could read and delete the retained value of an S3 object.** See [the gateways' role](gateway-role.md).

**The copy at a second site could keep a deleted object.** If a key existed again when its delete arrived, `mirror_bucket.py` forgot its copy. A second delete that only a rescan showed then removed nothing.

**A listing took 31 s to fail** with two paused voters and no monitor, once its request was relayed. The author fixed that independently.

## What found nothing

- 52 rounds of the campaign, 16 of them through S3, with 91,000 listings and 4,400 rescans. They wiped or rolled back an index server 210 times and a node 35 times, and had 51 drains and 17 failures of
  all processes. 5,000 listings failed as unavailable; the campaign does not check that a group was. Four more rounds failed by mistakes of the script. 24 rounds had rule F6, as did 30,000 simulator seeds.
- `mirror_bucket.py` and delimited S3 pages, with multipart uploads, through 24 failures of a voter and an index server.
- Binary keys, keys of 2,048 bytes, keys that are prefixes of each other, and such prefixes and start keys. Pages of 8 KB of metadata for each key. A loop that lists and deletes.
- `declare-lost` of all copies, and purged tombstones, while the server ran, was dead or was paused. Swapped directories of two slices. The directory of a cluster with another ID is refused.
- Reading the checks of keys: gets, heads, puts, deletes, conditions, side records, garbage keys, relays, both kinds of listing, polls and pages. `usage` needs the admin key.

## Not checked

No round had more than 9 nodes, and none was checked for a stand-in. Batches came only from the gateway. The checks of batches for S3 keys have unit tests only, since the C API has no batches.
After a restore of the site new versions may have lower terms, and `mirror_bucket.py` would then take them for older ones; that was read, not run.

## A gap in F6 that the gate found

`test_whole_site_is_restored[equal-*]` failed in 3 of 18 runs, and a listing showed a lost key. The restored log had a lower term and the same length, and the two followers that answered first had not applied its last entry. They looked like
lagging voters. Such a pair now confirms nothing, so the consumer waits for the primary or the next commit notice. A status with the term of its last entry would decide at once, and would also cover lost writes in the very term of the backup
beside followers that have applied nothing since the restore, which this rule does not. [The model of F6](change-feed.md#rule-f6-in-a-model) confirmed that gap, and statuses now have that term.
