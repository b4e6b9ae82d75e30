# Without monitors, two running voters did not serve

**Found by** independent model testers of the core and of recorded histories.

## A voter that is still marked down could not replace the primary

**Cause.** A follower that confirms a down mark promises to take part in no ballot with that voter. The primary admits it on that evidence after a reboot. Without monitors the mark never ends. Clients also sent that voter nothing.

| Option | Result |
|---|---|
| Followers ignore down marks while no monitor answers | Unsafe (`DROP_LIVE_VOTERS`): the follower may be the only one that is cut off from them |
| The follower syncs its promise first | A rollback loses it, and the evidence exists for followers without a proof |
| **The primary waives the evidence while no monitor answers it** | Chosen. It admits nobody on a confirmation up to that epoch, and the next confirmation binds the follower again. |

A client now also uses a voter that is marked down if it suspects another, or if that voter has won a ballot.

**Cost.** Two messages a second for each group with a down voter, only without monitors. A follower that loses power during an outage of etcd, beside a down voter, now waits for that voter, as it already did after a restart of the monitors.

**Still open** ([known issues](../../README.md#known-issues)). A primary that fails before it has noticed the monitors' silence sends no waiver. Its followers cannot tell that from a partition in which it will admit one of them after a rollback.

## A follower that had missed a new leader ignored its group

**Cause.** A new leader skips epochs. A node defers rows beyond a skip, and took no skipping map from a peer, since either may be of an abandoned history.

**Fix.** The sender decides, as a monitor does: it passes its map only if the receiver's epoch is in its own history. Retained deltas show that. A restarted node has none, so the monitors now tell each node the newest 32 runs of epochs.
No node passes a map across an override, whose notice must come first. A node asks only while no monitor answers, so a normal failover costs nothing.

**Tests.** `test_resumed_voter_without_monitors.py`, `WaiverTest`, and the searches with `WAIVERS=1`.

**A regression of this fix,** which the gate found: a client hedged its writes to a voter that was marked down. That attempt got no answer, so a put on full disks gave code 5 at its timeout instead of 6. Hedges now skip such a voter
(`test_interrupted_put_has_a_known_outcome_once_space_is_freed`).
