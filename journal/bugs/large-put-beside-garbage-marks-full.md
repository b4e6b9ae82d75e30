# A large put beside garbage gets a small store marked full

**Found by** an independent model tester of the store. Stores of 100 MiB with 43 MB live and 36 MB deleted took a put of 30 MiB. They were marked full for a moment, and kept 80% of their share. No request failed.

**Causes**, by reading. After a restart only a checkpoint finds the garbage of deleted records that are not cached, and `SpaceMonitor::UpdateSpaceState` does not wait for it.
Without a restart, the staged chunks probably take the maintenance reserve, which ends the backlog. Both need writes that cross the headroom within about one checkpoint.

**Open.** No fix was tried. Counting unknown predecessors as garbage would also delay the report of a store that new keys have filled.

**Tests.** One case of each test in `tests/promises/test_full_mark_with_garbage.py` is expected to fail.
