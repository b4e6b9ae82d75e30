# The return after a site-wide power cut

## The problem

On 34df209, groups whose voters were all back waited 16 to 21 s in a staggered return, and the load generator fell seconds
behind. The candidates were the monitors' holds, the client's backlog, and the accounting of `bench`.

`workloads/site-restart.json` cuts the power of 480 nodes, and restarts a rack every 2 s from 6 s on. Five nodes stay absent
until 36 s. The load is 19,200 requests a second throughout, so 400,000 wait in the clients at the peak.

## Finding the cause

**Accounting.** The stall could not tell the causes apart. It is cut at the next fault, so every rack showed 2,000 ms, and it
includes the time in which a group's backlog drains. The new figure `resume_ms` runs from the fault that completes a group's
voters to its first acknowledged write. The excused groups were right.

**The monitors were the main cause.** With 500 requests a second the waits were the same, and no group peered before the eleventh
of 12 racks had started. Restarted monitors commit no epoch until most nodes have reported, so the groups of the first three racks
waited 17 s. The wrong guess was "holds": those come only with that first epoch. [Witnesses](map-witnesses.md) replace this wait.

**The client added 1.5 to 2 s, and caused the generator's lag.** A profile of its threads showed two costs, and its code a third:

| Cause | Share of the profile | Change |
|---|---|---|
| A ping asked for the map. A restarted node has no deltas, so each of 480 answered each client with all 8,000 rows. | About 15% | A ping asks for nothing. Replies name a newer epoch anyway, and the client then asks one node. |
| Each refused connection visited every request that had ever been sent, also those that wait in stalled lanes. | 12% | Those get no events. They learn of missed disconnects when they leave the queue. |
| 16,000 stalled lanes took turns in 2,048 slots of 0.4 s, so a group that served again was probed up to 3 s later. | | A group whose row or voter has changed gets 4 probes ahead of the others. |

Rejected: ending a lane's stall at a change of its row. After a power cut, most groups with two live voters still wait for the third, so
their whole backlog would enter the window and stall again. An index of the waiting requests by node would cost every request
an insertion, for a case that needs an outage.

## Figures

Three alternating runs each on an otherwise idle 32-core machine. All are void by the generator's lag. The three changes of the client
were measured only together.

| | Before | With the client's changes |
|---|---|---|
| Generator lag p99, ms | 1,384, 1,098, 631 | 84, 110, 91 |
| Resume p99 of the rack that lets the monitors start, ms | 3,342, 3,162, 2,851 | 1,393, 1,442, 1,253 |
| Resume p99 of the last rack, ms | 1,630, 1,532, 1,098 | 1,028, 1,319, 905 |
| Resume p99 of the third rack, s | 18.6, 19.3, 18.8 | 17.3, 17.5, 17.3 |
| False takeovers | 15, 6, 7 | 3, 0, 3 |
