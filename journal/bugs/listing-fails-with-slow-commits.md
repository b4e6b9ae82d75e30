# Listings failed while commits took over a second

**Found by** an independent model tester of the clients. With syncs of 2 s on all nodes, every put succeeded, and every listing said that a group was unavailable.

**Cause.** A listing waits for the uncommitted writes under its prefix, and the primary gave up after 1 s. Each retry then waited for newer writes, so none could succeed.

**Fix.** Once a quorum has confirmed the term and received those writes, the barrier of a listing waits up to 30 s for their syncs. Otherwise it still ends after 1 s: a deposed primary must send the client elsewhere soon.
The first attempt asked only for the confirmation, and so also waited 30 s for writes that full disks had refused.

**Test.** `tests/cluster/test_listing_with_slow_commits.py`.
