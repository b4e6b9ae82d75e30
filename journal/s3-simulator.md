# A deterministic simulator for the S3 gateway

## Problem

In 0244dab a copy onto itself undid a concurrent put, a repeated completion overwrote a newer put, a completion and an abort both
succeeded, and a wrong clock caused stale reads and aborted live uploads. The gateway already had randomized tests on a fake client, and
they passed. They were scripts of 2 to 5 requests with assertions about native keys, on the real clock. Each checked the race that its
author had thought of, and each would have had to change with the layout.

## What the gateways run on

| Option | For | Against |
|---|---|---|
| The simulated nodes and monitors | Also tests the native client's contract | That simulator already checks the contract. Its runs last seconds of simulated time, and an upload's life needs days. It rarely produces the legal worst case, such as a write that applies a minute late. |
| A model of `include/kaskade/client.h` (chosen) | Any legal behaviour at any rate. A run covers more than a year of sweeps in 7 ms of one core. | The model can promise more than the cluster does |

Only the model was built. It did promise too much, twice. One counter gave all versions, so versions of two groups were comparable. And
full disks admitted every reclaiming put; modelling the real rule, no payload and no growth, exposed most of the findings on full disks.

The seam is two methods on `Executor`, a clock and random bytes. Requests are signed HTTP requests, so the layout's redesign changed nothing in
the workload or the model. Only the checks for garbage and for lost groups know any native key.

A crash destroys no coroutine. The dead gateway's native requests fail without effect, and its coroutines end by themselves. The
cluster cannot tell the difference, and nothing has to own the detached tasks.

## The check

`tools/history` checks one register at a time. A completion changes an upload and an object, and DeleteBucket reads every key, so
the state here is all buckets, objects and uploads. Errors are steps too: a 412 claims that some state existed. That is what found the
first defect below, which no check of successful requests can see.

Writes of unknown outcome stay pending for ever, and make the search exponential. It applies a write as late as possible, tries only writes
that conflict with the step that ends, satisfies reads at once, and drops a configuration that another can still reach. Expiry and aborts of unknown
outcome are applied by the first step that observes them. A test compares it with an exhaustive search on 20,000 histories. With faults
stopped after 8 unknown outcomes, 2 of 130,000 runs still exceeded 2 million configurations. Both had 6 or 7 copies of unknown outcome,
whose value is unknown too; such a copy now counts twice. An unfinished search fails the seed.

## Findings

The logic of 0244dab failed 4,000 of its first 9,382 seeds. Beyond the known defects, it showed the object of a put that had lost against
DeleteBucket to everything except GET: conditional writes got 412 from it, and DeleteBucket answered BucketNotEmpty.

In the redesign, all fixed:

| Defect | Seen in |
|---|---|
| A deletion that died left its flag and a few copies for ever, so one lost group took the bucket. "Not found" from a group that had lost its data counted as a vote. | 17 of 60,000 seeds |
| A completion that dropped its manifest on full disks leaked its unused parts | 3 of 5,000 |
| ListMultipartUploads answered 507 on exhausted disks | 8 of 5,000 |
| A completion after the loss of a part's bytes replaced an intact object by an unreadable one | 64 of 20,000 |
| NoSuchBucket while another gateway restored the primary record and revoked the copies | 1 of 20,000 |
| ListBuckets omitted a bucket whose interrupted creation HeadBucket had shown | 1 of 150,000 |
| An interrupted completion never expired on exhausted disks | 1 of 150,000 |
| A deleted bucket was not swept while its tombstone did not fit | 1 of 130,000 |
| A late publication of one bucket wrote copies of the next, which was not in the index | 1 of 120,000 |

The last four show that a campaign of 100,000 seeds does not exhaust this design; longer ones are worth running.

## Exceptions in the checks

The first checks had exceptions that I had taken for harmless. Removing them one by one showed that six hid a defect:

| Exception | Defect | Fix |
|---|---|---|
| No DeleteBucket while a group is lost | A deletion that failed had revoked the copies, so the loss of one group hid the bucket with its acknowledged objects (first at seed 224) | The index names the bucket, and restores it unless it has a tombstone |
| ListParts may omit parts if the upload ends meanwhile | 200 with a list that never existed (seed 1,177) | It reads the upload again after the listing |
| InvalidPart is allowed if the upload ends meanwhile | Of two equal completions one revealed a new part, and the other then succeeded with the old one (6 of 20,000) | The refusal raises the version of the upload's record |
| A completion may use a part that was refused | NoSuchUpload for a part that the object contains | Success if it was used or overwritten, InternalError if that is unknown |
| 503 is allowed at any time | GET and UploadPartCopy failed without a fault when their source was reclaimed (seed 4,632) | Every handler starts again |
| No grace period after a lost upload record and DeleteBucket | A download was cut | The sweeper times it in memory, since exhausted disks admit no new record |

For the first, I considered overwriting the copies with a "revoked" mark. A deletion would then have to remove the marks before anyone may
see NoSuchBucket, and to read its own commit again. The index needs no new step, and errs on the side of an empty bucket that exists again.

These remain. All but the last three need an operator's `declare-lost` of every copy of the record concerned:

- Objects that a stale gateway writes into a deleted bucket stay if its tombstone was lost.
- Under load, no group is lost that holds the record of a deletion, most of the index while buckets are deleted, or a bucket's primary record while a second creation of it is in flight.
- If a group held a bucket's primary record and all 8 copies, only the data must stay.
- An upload that lost a key is not checked, and an object that lost a part may be unreadable.
- On exhausted disks, an interrupted completion over an existing object gives the abort 507 until that key is deleted, and an interrupted
  creation gives the bucket 507.
- ListParts may show a part whose request is still running, and then loses against a completion.
- A part that overlaps an abort may succeed, as AWS documents.

Wrong guesses in the model: a lost entry of the upload index is not the end of its upload, and neither is NoSuchUpload from a lost record. A
repeated completion is identified by its ETag, since parts with other numbers and the same bytes make the same object.

## Sensitivity

| Planted bug | Seeds that catch it |
|---|---|
| `s3_conditional_delete_of_absent_key` | 218 of 2,000 |
| `s3_absent_bucket_is_deleted` | 170 of 2,000 |
| `s3_upload_expiry_by_clock` | 99 of 2,000 |
| `s3_lost_key_is_deleted` | 46 of 2,000 |
| `s3_unconditional_self_copy` | 27 of 2,000 |
| `s3_unconditional_bucket_copy` | 26 of 2,000 |
| `s3_settled_object_by_clock` | 6 of 827; 0 of 3,000 before some scenarios were aimed at bucket deletions |
| `s3_repeated_completion_rewrites` | 6 of 2,136 |
| `s3_abort_races_completion` | 6 of 2,869 |

Further clauses were removed in turn:

| Removed | First failing seed |
|---|---|
| Revoking the copies before a deletion | 6 |
| The bucket's check after a put | 7 |
| DeleteBucket's second listing | 127 |
| The bucket's check before BucketNotEmpty | 217 |
| The bucket's check in a completion | 313 |
| The tombstone's check when a primary record is restored | 4,935 |
| The reader grace period | 9,252 |
| The group in the cache of checked versions | none of 10,000 |

## Upgrades

Once, the gateway of 0244dab was linked in beside the new one, for 5,000 seeds in each mode. When all gateways switched at a random
moment, the new code finished what the old had left, except that garbage of a bucket which 0244dab had deleted stayed (44 seeds). In a mixed
fleet, a DeleteBucket through an old gateway leaves the copies, and the bucket comes back (about 200 seeds). Without DeleteBucket, a mixed
fleet failed at the same rate, and in the same kinds, as a switch. Those failures were taken for the defects of 0244dab, and not traced one by one.
