# Parts, results and copies stayed until their bucket was deleted

**Found by** a model that read the manual for limits that are bugs. The S3 simulator excused three of them.

| Leak | Fix |
|---|---|
| A part that is written after the collection of its attempt, if its gateway then fails | Its metadata names the hash and the version of its attempt. A delayed rule reads the part's record once, and deletes bytes that no record can use |
| The second copy of a version `null`, after an interrupted move without rule G | A delayed rule deletes it if the object's key still holds that object |
| The result of each completion | The collection of its object writes it again, and a delayed rule deletes it 30 days later |
| An upload that an old gateway writes after the conversion | One more pass, a day after the conversion has ended |

**Absence as a proof.** Until now only a committed record deleted a part. The first rule takes a missing record for one only if the feed proves that the group's history contains the attempt.
So neither `declare-lost` nor a restore of the site deletes the parts of an object that the quarantine may bring back.

**Late repetitions.** An earlier expiry of results [denied completions](s3-completion-result-expires.md) that had succeeded. Before it deletes a result, the rule raises a counter in that group to the upload's creation time, which its ID contains.
A completion that finds neither upload nor result, and is not above the counter, gets `InternalError`. No clock decides that. A success for ever needs a record for ever, so the guarantee now ends 30 days after the object.

| Rejected | Why |
|---|---|
| A sweep that compares all parts with all records | It reads every live part in each pass |
| Expiring the result of a live object | `quarantine restore` takes a missing result for proof that it may free the upload's parts |
| Repeating the conversion for ever | Each pass reads every old object, and deletes on weaker evidence than a garbage record |

The planted bugs `s3_late_part_keeps_its_data` and `s3_abort_deletes_attempts` are gone: each caused only the first leak, which the rule now repairs.

**What remains.** The parts of objects in a lost group stay until their bucket is deleted: the disk may return, and they are then the only copy. Parts that release 0.3.0 has leaked lack the metadata, and stay too.
The simulator's upgrade seeds now end on full disks too, but not on those without a reserve, which refuse the conversion of an open upload.
Seed 2880 then showed that the unused parts of an old object waited for the space that its new records need; they are now deleted first.

**Cost.** About 30 bytes and one read for each part, one more read for each collected object, and a listing and two writes for each result. The gateways receive each version's record once from the feed. After the upgrade the new rules scan each group's records once.

**Tests.** `LeftoverRulesTest.*`, `ConversionTest.UploadThatFollowsTheEnd*`, `tests/s3/test_leftover_records.py`, and the S3 simulator without its excuses.
