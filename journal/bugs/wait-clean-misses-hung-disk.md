# `wait-clean` and `status` counted a disk that had hung in the last second

**Found by** an independent model tester of the fix for complete copies. Directly after a put that a voter with a hung disk lacked, `wait-clean` succeeded and `status` said clean (P65).

**Cause.** A complete copy may lag by a second, since the third voter of a busy group always does. A report did not say by how much. `status` also answered from reports of up to 5 s before.

**Fix.** A node precedes its status with a `CopyLagReport`: the age of the oldest commit that one of its groups' complete copies may lack. The monitor adds that to the age of the status, so a report counts as
fresh only if its copies hold everything that was committed before the command started. `status` and `explain` wait for such reports before they say clean.

**Rejected.** Requiring the current commit index, since a busy cluster would never be clean. Waiting a fixed second, which would slow every call.

**Cost.** `status` and `explain` of a clean cluster ask every node for a report, and take about 50 ms more, or up to 2 s beside a silent node. The message is not sent to monitors of 0244dab, and nodes of 0244dab send none, so
the fix holds once the upgrade is complete.

**Tests.** The two tests with a hung disk in `tests/promises/test_copy_limits.py`.
