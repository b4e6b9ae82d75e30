# Clients and nodes stayed stuck after a restore of etcd

**Found by** the simulator (`simulator.md`, seed 20813014 among others) and the check of the promises (`earlier-promise-checks.md`).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A client timed out until it was restarted | It held a row or a map of a lost epoch, and took only higher ones | A stuck client asks a monitor about that epoch. If the monitor's history has skipped it, or a later read of etcd ends below it, the answer is a snapshot that replaces the client's map and rows. | `LostEpochTest` in `map_cache_test.cc`, `ReplacedStoreTest.ClientWithAnEpochThatTheStoreLacksGetsASnapshot`. The simulator no longer restarts such a client. |
| A node that was marked out while down stayed out | A node's map does not say who made it out | One that is also evicted, and that no monitor's state shows as drained, returns by itself | `ReplacedStoreTest.NodeThatWasMarkedOutInALostEpochReturns` |
| `rebuild-map` refused a single surviving store | A group needs two voters | A named node that boots with an empty store is the second | `test_rebuild_from_a_single_surviving_store` |
| A node that had registered in a lost epoch stayed silent | It waited for a map that never came | It registers again after 15 s | `NodeTest.RegistersAgain*` |

A client may go back to an older map because it only routes by it: the nodes judge each request by their own rows, as for a new client. Dropping unconfirmed rows on any empty answer would need no help from the monitors,
but one that lags would then undo every failover.

**Cost.** A node that was drained and stopped in lost epochs gets groups again if it is started for the rebuild. Clients of release 0244dab still need the restart.
