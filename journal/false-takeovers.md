# Making a false takeover cheap for the map

## Problem

[Takeovers on noisy hosts](noisy-hosts.md) kept the trigger, since a longer timeout would delay every real failover. On 1,200 to 2,400 nodes that leaves 350 to 1,050 false takeovers a second. They caused 5 to 20 epochs a second,
and the cluster was never clean under load.

## Causes

With 96 nodes, 6,400 groups and `steal-cpu` of 12% with a mean of 60 ms, 2.2 of the 3.9 epochs a second answered a voter whose offer had been open for 50 ms, because its successor was paused too. Ratifications caused the other 1.6.

## Design

A voter asks the monitors only after 450 ms, and offers to the old primary first. The monitor ratifies at once where something needs ballot 0, and otherwise 128 ballots every 2 s. A group keeps its reported state for 3 s of a change of term.
