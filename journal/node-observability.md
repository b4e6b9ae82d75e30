# What operators see of nodes and of each other

## The admin log

All operators share one admin key, so a monitor can prove only the address of a caller. Each request states the user and the command line too, and every monitor logs them once for a
connection. Logging each request instead would flood the log with the polls of `wait-clean`, and logging only changes would miss `quarantine discard`, which asks the monitors only for the map.
The leader adds the arguments and the outcome of each change, since the command line is only what the caller says.

## A node that keeps losing takeovers

A node that is frozen for 200 ms of every 250 ms still sends its heartbeats. Its voters take its groups over, the groups are clean, and for two minutes `status` named no node.
The monitors already doubled a probation with each repeated loss, so `stalling` reports that state; the test takes 14 s to get there. A first loss is not reported, since every crash causes one.

## Planned restarts

Three graceful restarts made a node `flapping`, with a probation of 100 s. A graceful stop now starts the first probation, and never lengthens it. With no probation at all, a rolling restart would
hand primaries back to nodes that have just returned. The price is that one crash within 10 minutes of a planned restart counts as the second flap; telling them apart needs a new field in the stored ledger.

## Latency histograms

A start time in each held request would have touched every path of reads and writes. The driver instead matches requests and replies by their tags in a table of 1,024 slots, only if
`--metrics-address` is set. A request whose slot is taken is skipped; overwriting the slot would drop the slow requests, which are those of interest. The times are the event loop's, so they cost no clock
reading, and a reply within the same turn counts as 0. I have not measured the table's cost.
