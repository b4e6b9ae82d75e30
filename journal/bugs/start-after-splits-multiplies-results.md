# A start after splits copies the old request results to every leaf (open)

**Found by** an independent model tester of recorded histories.

**Symptom.** One group takes 150,000 overwrites of one small object, and a node stops. After the results of those requests have expired, the group is split into 256. The node then needs 2,385 MB of memory to start. The two others peak at 37 and 460 MB.

**Cause.** `StoreState::CreateChild` and the fork of a `GroupLog` copy all request results of the parent to each child, expired ones included, and a start forks every leaf at once.

**Why it is open.** The monitors' [check before a split](splits-fill-disks-with-results.md) counts the results that the primary reports, not those that a stopped node still holds.
Dividing the results between the children needs each result's key hash, which changes three formats. That was not attempted.

**Test.** `tests/promises/test_start_after_splits.py`.
