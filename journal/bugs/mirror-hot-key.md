# The mirror silently omitted a hot key

**Found by** an independent model tester of the clients. A key that was overwritten 10 times a second stayed absent at the target, and each run exited with 0.

**Cause.** The mirror read only the version of its line, with `If-Match`, and dropped the task on 412. The next line was outdated too.

**Fix.** After a 412 it reads the current object, and copies it if it is a later version in the same `bucket_id`. The gateway states both in the header `x-kaskade-change`, on request. The row and the task record that version, so no earlier line and no survivor of a loss replaces it. With an older source gateway, such a key is named and retried.

**Rejected.** Copying the current object without that proof would overwrite the last copy when the source has lost writes and the `loss` line is still on its way. `Last-Modified` has whole seconds, and decreases in a versioned bucket.

**Remaining.** If the site is restored to a backup taken between the mirror's cursor and a version that it has copied ahead of it, the stream gives no `loss`. The copy stays, but is not named as kept.

**Cost.** One more get for a key that has changed since its line.

**Tests.** `tests/s3/test_second_site_under_load.py`: the three with a replaced or lost write.
