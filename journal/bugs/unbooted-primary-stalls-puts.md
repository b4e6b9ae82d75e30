# Without monitors, a restarted node stalled the puts of the groups that it had led

**Found by** an independent model tester of failover latency. With etcd or all monitors down, one node crashed and was started again. A client's first put to each group that it had led waited for seconds, or gave code 4. If the node stayed down, the same puts took 10 to 20 ms.

**Cause.** A node cannot boot without a committed epoch, but it answers pings, and refuses writes at once with `kNotServing` and no row. So the write was not overdue and its primary not failed. The client neither hedged nor requested a takeover, and never learned the row of the ballot that the voters had won.

**Fix.** `WriteOperation` counts a primary as failed while its latest refusal is `kNotServing` with map epoch 0, which only an unbooted process sends. Clients of 0.3.0 keep the stall.

**Cost.** Such a write also goes to the successor, as if the primary were disconnected. Other writes test one more flag; that was not timed.

**Test.** `tests/promises/test_unbooted_primary_without_monitors.py`.
