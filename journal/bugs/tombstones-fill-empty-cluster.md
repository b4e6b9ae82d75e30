# Tombstones filled a cluster without objects

**Found by** an independent model tester of the store. After 27,000 puts and deletes of keys of 1,024 bytes, nodes of 64 MB refused puts for good.

**Cause.** The purge horizon stayed 65,536 entries behind whatever the free space, and only checkpoints purge, which an idle store does not run.

**Fix.** A primary raises the horizon to the voters' durable commit index once its index could matter for the free space, or a member is full. The store then runs checkpoints
until it has purged, each within a budget of bytes, since a purge needs space first too.

**Cost.** In a nearly full cluster, a former member that returns is rebuilt instead of caught up. It keeps its payloads.

**Test.** `tests/cluster/test_full_stores.py::test_tombstones_leave_space_for_objects`.
