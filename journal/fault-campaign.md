# The fault campaign on real processes

The simulator replaces the sockets, the disk store, etcd and the linker's choices. The campaign (`tests/campaign.py`)
runs those, under the verified load of `kaskade bench`.

## Design

A generated workload file would have been simpler, but a fixed schedule cannot know when the cluster is clean, and only
then is it within the fault model to destroy another node's data. So a script drives `cluster fault` and `wait-clean`.
Corruption stays hidden until a read or the scrub finds it, so a clean state does not prove 3 good copies; a round
therefore always corrupts the same node. Gaps between faults are log-uniform from 2 ms to 1.5 s.

## Can it fail?

The first 45 rounds all passed, which proved little. I switched the simulator's planted bugs on in real processes (with
a throwaway build) and gave each up to 3 rounds of 6 episodes.

| Planted bug | First version | With rotating quorums |
|---|---|---|
| `skip_deduplication` | Caught in round 1 | Not run again |
| `skip_sync` | Caught in round 2 | Not run again |
| `read_only_applied_entries` | Caught in round 3 | Not run again |
| `peer_on_too_few_reports` | Missed | Caught in round 1 |
| `acknowledge_one_copy` | Missed | Caught in round 3 |
| `adopt_longest_log`, `no_fencing`, `client_returns_unproven_entry` | Missed | Missed |

Random faults end so soon that peering nearly always hears from all three members, which hides any bug in the quorum
rules. The rotating-quorum episode lets writes reach one rack only, and then has each pair of racks serve without the
third. The last three bugs need orderings that 3 rounds did not produce; the simulator is the tool for those. With
coverage probes compiled in, the rounds reached 51 of 66 probes. Tombstone purge, result expiry and data movement take
longer than a round.

## What it found

| Finding | Cause | Change |
|---|---|---|
| Restarted nodes aborted with `boost::container::bad_alloc` in 6 rounds of one build | Types of the same name in two modules. It was seen at 1,000 nodes at the same time. | Unique names, checked by the lint |
| 9 writes failed with an unknown outcome after 4 s, with a deadline of 60 s (seed 411) | The only holder of their uploaded payloads was paused. The client took "no voter holds it" as final. | A write of unknown outcome retries until its deadline while a holder is down |
| 88 writes failed in the same way beside a full disk (seed 714) | The same rule for "no space". My first fix covered only one of the two refusals. | Such a write waits for space until its deadline |
| A streamed upload failed as "not applied" after a power loss of everything (seed 402) | By design: a stream cannot replay its bytes. The generator streams large objects, and had lost the retry that `Put` has. | This changed the test, not the product: the generator starts again, and the report counts `restarted_transfers`. |

No round without a planted bug had a violation of linearizability.

12 rounds that ran at `nice` 10 (nodes at 15) failed together while the machine's load average was above 200: requests
timed out, or the cluster was not clean within 110 s, and the nodes did not answer `explain`. I read that as CPU
starvation. The same 12 seeds passed at normal priority, which supports that reading but does not exclude a collapse
under overload. Do not run the campaign at a lower priority than other work.

In all, 128 rounds passed, with 5.4 million requests in 91 minutes of load, several at a time and on changing commits.
9 of them ran under the address and undefined-behavior sanitizers.
Changes to the planner change what a seed means.

## On single commits

Each on a machine of its own, of 8 cores unless stated:

| Commit | Run | Result |
|---|---|---|
| 80a7761 | One uninterrupted hour, from seed 1000 | 51 rounds passed |
| f378c40, with stand-in voters | Six machines for 11 minutes each | 54 rounds passed. Seed 11006 failed with one put of unknown outcome (`large-objects.md`). |
| 51cf522, with that fixed | Eight machines for 7.5 minutes each | 56 rounds passed, seed 11006 among them. |
| fe821d6, with disk format 2 | One uninterrupted hour on 4 cores, from seed 2000 | 50 rounds passed |
| 84024ae, with reused segments | 25 minutes on ext4 | 20 rounds passed |
| d93c55a | One uninterrupted hour on 4 cores, from seed 5000 | 50 rounds passed, with 2.5 million requests |
| 4acca42, after the simulator's last three fixes | Three campaigns of 24 minutes at once, on 4 cores | 63 rounds passed, with 3.8 million requests |
