# High node IDs delayed a down mark by 50 s, and a change stream by 11 s

**Found by** an independent model tester of the documented limits. With the IDs 60,001 to 60,009, a site restarted without one node, and the reads of that node's groups waited 50 s for its down mark. With one
such ID, `changes --follow` showed each change after 11.3 s.

**Cause.** The map's table of nodes is indexed by ID, and both took its size for the number of nodes. The monitor tried 256 IDs in each 200 ms to find a second reporter, and counted unused ones. The stream added 200 µs to its
poll interval for each entry, and 2 ms to the timeout of its start.

**Fix.** The monitor searches a list of the nodes that are up, and the stream counts those. The reads waited 2.1 s, and a change took 10 ms.

**Cost.** The stream counts in each poll, which visits all entries anyway.

**Not changed.** The client's limit for suspects, its threshold for hot groups, the index servers' idle rounds and the choice of map relays also use the table's size. Each has another bound, and none was measured with high IDs.

**Test.** `tests/cluster/test_high_node_ids.py`.
