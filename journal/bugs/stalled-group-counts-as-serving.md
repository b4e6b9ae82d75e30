# A group that committed nothing counted as serving

**Found by** an independent model tester of the operator's tools. With one voter down and a second one's disk hung, all requests timed out, but `status` had no unavailable group, and so no alert could fire.

**Cause.** A group counted as serving once it had peered and had two voters that were up. Whether a disk keeps up is measured against the commit index, which stands still in this case.

**Fix.** A primary reports its group as stalled once an entry has waited for 5 s without any commit, and the monitors count that as unavailable. This covers any cause, such as a full disk or a cut link.
It is a new state and not the one of peering, since the monitors choose primaries by that. Monitors of 0244dab take it for degraded.

**Test.** `test_a_group_whose_second_voter_hangs_is_unavailable`.
