# Parts in unavailable groups stopped the mirror's copies of all large objects (open)

**Found by** an independent model tester of the fix in [mirror-stall.md](mirror-stall.md). With 2 of the target's 6 nodes down and 40 objects of 9 MiB, none of 6 later ones was copied within 60 s.

**Cause.** A first attempt used the timeout of 3 s only for a head of the key. Parts are in any group, and their requests had the timeout of 60 s, so 8 such objects held all threads for large objects.

**Failed attempt.** All requests of an upload got the timeout of their pool, and large retries an overflow pool. Another such tester then gave the target links of 60 Mbit/s: the mirror sent 8 times the bytes,
and failed 16 of 30 objects, since the timeout cannot tell a slow target from an unavailable part. A slow link to a second site is plain use, so that was undone. The short timeout could count only while other uploads progress.

**Test.** `test_unavailable_parts_stop_no_other_large_object` in `tests/s3/test_second_site_queues.py` is expected to fail.
