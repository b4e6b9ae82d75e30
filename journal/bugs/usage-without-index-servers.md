# `usage` printed nothing while a slice had no server

**Found by** a model's check of the manual, which says that the output is marked `NOT EXACT` while no server of a slice is current.

**Cause.** `FetchUsage` failed at the first slice without a reply, and dropped the totals of the others.

**Fix.** That slice counts as inexact, and the totals are printed. The exit code stays 4, so that a script does not take a missing slice for an empty one. It costs nothing on other paths.

**Test.** `tests/cluster/test_usage_without_index_servers.py`.
