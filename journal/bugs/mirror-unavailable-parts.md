# Parts in unavailable groups stopped the mirror's copies of all large objects

**Found by** an independent model tester of the fix in [mirror-stall.md](mirror-stall.md). With 2 of the target's 6 nodes down and 40 objects of 9 MiB, none of 6 later ones was copied within 60 s.

**Cause.** A first attempt used the timeout of 3 s only for a head of the key. Parts are in any group, and their requests had the timeout of 60 s, so 8 such objects held all threads for large objects.

**Fix.** All requests of an upload have the timeout of their pool, and are sent at most twice.

**Cost.** If a request gets no response for 3 s twice, the upload starts again with the long timeout. If its abort times out too, the incomplete upload stays at the target. A first copy of 12 objects of 20 MiB takes 3.1 to 4.4 s, and took 3.2 to 3.7 s (3 shared cores, 3 alternating runs).

**Test.** `test_unavailable_parts_stop_no_other_large_object` in `tests/s3/test_second_site_queues.py`.
