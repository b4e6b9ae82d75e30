# Three of 500,000 simulator seeds with splits failed

**Found by** the [last campaign with splits](../split-campaigns.md), which left them unexplained. All three still failed on release 0.3.0.

## Seed 1003092313: a put was refused for lack of space on disks that had space

**Cause.** A voter announced that it was full, and then crashed and was wiped, as was the other follower. The witnesses had no quorum, so the map kept both up. The primary went on believing the last notice of a process that no longer existed, and the client gave code 6 after 4 s.

**Fix.** A voter whose connection has failed since its last reply has unknown space, so the put is retried. It costs nothing while connections hold.

**Test.** `CreditTest.VotersWhoseConnectionsHaveFailedNoLongerCountAsFull`. The seed failed without this change, and passed with it.

## Seed 1003109001: the disk store held 12 tombstones that the model had purged

**Cause.** The check, not the store. The disk store purges lazily, so the check ignores tombstones below the highest horizon that their group has ever had. It kept that horizon by group ID, and a child did not inherit its parent's.
All 12 were true tombstones of the children, and a kept tombstone changes no answer.

**Fix.** A child starts from its parent's highest horizon. The seed then passed.

## Seed 1003074865: two histories of the map were certified after a restore of the site

**What happens.** The site returns to epoch E, apart from one node, which holds E's certified successors. Four restored witnesses certify another successor, F. The only monitor then crashes before it writes a further epoch, so etcd has F only as a proposal.
At its restart the late node is reachable, and offers its states. They descend from E, so the monitor adopts them (rule E4) in place of F.

**Why it was not fixed at first** ([the fix](monitors-return-to-abandoned-map.md)). Both histories are certified, because four of five witnesses were rolled back, which the [fault model](../../docs/testing.md#fault-model) names. Whichever the monitor takes, the other's writes are quarantined.
It could prefer F only with proof that F is certified. Three of the five witnesses answered, which is no proof, and a node's statement of F can arrive at any later time. A monitor that waited for either would also wait after a plain restore of etcd, where such a proposal is worthless.

The check follows only the first history that is certified after a restore, so it reports the return to the abandoned one. It is unchanged, and this seed's schedule is the only one known to reach it. The simulator has therefore not shown that the quarantine keeps the writes of F.

### A second schedule of that kind

Seed 1003074865 has since stopped failing, but only because the schedules have changed. One of 100,000 later seeds, 25155431144 at that time, reached the same check in another way.
The restored site had certified eight epochs. The only monitor then restarted during an outage of etcd, so its first read failed, and it adopted the abandoned history that the late node offered.
The check stops there, so the run does not show whether the monitor would have published that state. By reading it cannot confirm it, since the other witnesses hold the new history, and the map then waits for `rebuild-map` or a restart of the monitor.
A monitor could let its first successful read of etcd replace a state that it has not confirmed. That became a part of the fix.
