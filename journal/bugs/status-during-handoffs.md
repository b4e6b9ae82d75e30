# `status` called serving groups unavailable while primaries moved

**Found by** an independent model tester who followed earlier leads. After a drain, with no fault, 27 of 642 calls listed unavailable groups. A put to each of those succeeded within a few milliseconds.

**Cause.** A group counts as unavailable until its new primary reports. `status` and `explain` wait for new reports and ask again, but the second reply could show the next handoffs.

**Fix.** The second request names the epoch of the first reply. A group whose term began after that epoch counts as degraded if it served within the last 8 s,
has two live voters, and no voter has failed, returned or gone silent since.

**Rejected.** Asking until no group is listed: handoffs start every 500 ms, and on a large cluster each reply may show some. Listing only the groups of both replies: the first
one rests on old reports, so that would hide an outage which only the new ones show.

**Cost.** If a handoff begins during the command and then fails, only the next call shows it. A monitor of 0244dab ignores the field.

**Test.** `tests/cluster/test_status_during_handoffs.py` failed in 5 of 6 runs without the fix.
