# A test expected a salvage to serve an unproven put

**Found by** continuous integration, twice: after `declare-lost`, one of the 400 objects of `tests/s3/test_listing_after_salvage.py` was neither
listed nor readable.

**Cause.** The test was wrong. The group changed its term three times during the workload, and the put was at the end of a term. Garbage
collection kept the segment with its entry, but removed the next ones, which held its proof of commit. A later term proves nothing about it, so
rule S quarantined it as `unproven`. In a copy of the failed cluster, `status` and `quarantine list` reported it, and `quarantine restore` brought
back a payload with the MD5 of its ETag.

**Rejected.** Serving such an entry would [serve truncated puts](declare-lost-serves-truncated-put.md) again.

**Fix.** The setup restores the absent objects that are quarantined as `unproven`, as an operator would. The assertions are unchanged, so an object
that is neither served nor quarantined still fails the test.

**Check.** With eight restarts of the primary added to the workload, the old setup failed 2 of 3 runs. The new one passed 3 of 3, and restored 15 objects.

**Later.** That fix hid a wrong answer, and is undone: [the store now keeps the proof](salvage-serves-older-values.md).
