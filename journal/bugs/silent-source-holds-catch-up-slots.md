# Catch-ups from a silent node stopped those of other groups

**Found** as a lead, by reading. A model developer repeated it on real processes: with the monitors down, one node paused while another was catching up in 600 groups. Then 19 of 20 puts to groups with a healthy primary failed after 25 s (P14).

**Cause.** A node runs 12 catch-ups at a time. A timeout freed a slot, but another group of the same silent source took it, for up to 8 s.

**Fix.** A source counts as silent from a timeout during which none of its bulk bytes arrived, until its next bulk reply. Its groups take no slot meanwhile, and together send one request every 200 ms.
One slot for each silent source was rejected: a rack has more than 12 nodes, and a group whose requests are dropped could keep that slot from the others.

**Cost.** None.

**Test.** `test_catch_ups_from_a_silent_source_leave_slots_to_other_groups` in `tests/promises/test_recovery_fairness.py`.
