# Three more bugs beside a gateway of 0244dab

**Found by** an independent model tester of [s3-old-gateway-deletes-bucket.md](s3-old-gateway-deletes-bucket.md) and the related fixes.

| Symptom and test in `tests/s3` | Cause | Fix | Cost |
|---|---|---|---|
| With correct clocks, a put after an old gateway's put was dated a second ahead, and the next replacement got 304: `test_mixed_modification_time.py` | A put without `.time` did not start an interval of `ModificationClock`, so it seemed a second old | Every write passes through that clock | None |
| `.s3/upgrade` returned for good after its deletion: `test_upgrade_key_returns.py` | The first new sweep lost its turn to a running old one, whose record then stayed for an interval | It tries again at once | None |
| The uploads of a bucket that an old gateway deleted stayed for their lifetime: `test_uploads_of_bucket_deleted_by_old_gateway.py` | Only a tombstone proved a deletion | An absent bucket ends its uploads if its record's group has never lost data. Objects and results still need the tombstone, so that an unnoticed loss cannot erase them | One lookup for each unfinished upload in a pass |
