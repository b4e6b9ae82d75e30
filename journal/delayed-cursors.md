# Delayed cursors, and lifecycle rules on them

## The problem

The sweeper of 0.2.0 reread every live multipart object in each pass, from one gateway: 85 s for 100,000, so days at the target size. Lifecycle rules done that way would read every object every day.

The compacted log is in write order, and an overwrite moves a key to its end. So a cursor that stays a fixed time behind visits exactly the versions that have reached that age, once, and reads nothing else.

## How old is a log position?

| Option | Fails when |
|---|---|
| The record's time against the gateway's clock | Either clock is wrong |
| Two clocks at the write and two at the deletion | Existing objects have one time; a gateway and a node on one machine share a clock |
| **Checkpoints** of all positions on a clock that sums monotonic intervals | A gateway's monotonic clock runs fast |

Actions need the third, and also the first with the *node's* clock in place of the gateway's. I first took the gateway's, as the design does, but a machine whose clock runs fast is then both proofs at once. The node's time comes with each page, so it also advances while full disks refuse every write.
A record whose time lies more than the age in the future counts as old by the second proof; otherwise one write in the year 2099 would stop its group's cursor for ever.

The price: objects age from the first checkpoint, time without any gateway does not count, and each change of gateway loses the time until the new one first saw the record.

## State

Each of 256 hash ranges has one record with its clock, checkpoints and cursors, so no part of it can be lost or restored without the others, and no clock needs an ID. Ranges without a group have no record.

| Thinning | Checkpoints after a year | Lateness of a 30-day rule |
|---|---|---|
| One a day, as designed | 365, and as many more each year | 1 day |
| Spacing of an eighth of the age | About 130, computed | Up to 3.75 days, or 6% more stored data on average |
| **A quarter of the age up to a day, and at least 1/64 of it** | About 290, computed | 1 day |

Positions are stored as the XOR with their predecessor. The unit test keeps a range of 312 groups, as at 80,000, under 500 KB after a year. One record for each day would make passes cheaper, but adds keys, gaps and their collection.

| Idle cost each minute | 48 groups | 80,000 groups |
|---|---|---|
| Writes | 48, of about 1 KB | 256, of up to 500 KB: under 3 KB a second for each of 2,400 nodes, with all copies |
| Reads, for each gateway | 48 | 256 |
| Feed requests | One for each group, and one for each cursor whose checkpoint has moved | The same |
| Reads of bucket documents | About 12 for each bucket and each gateway that has a turn | The same |

## Turns

A range is due once a gateway has seen its record unchanged for the interval. The last writer knows that first, so it keeps its ranges, and its clock loses nothing. A busy gateway works on 4 ranges at a time and leaves the others unchanged, so other gateways take them within two intervals.
Work therefore spreads exactly when one gateway is not enough, with no membership and no lease. Two gateways on one range only repeat idempotent actions.

Full disks may refuse the record when collection matters most. The gateway then continues from its copy in memory, which is as safe as the stored one.

## New rules

One cursor for each age is not enough: a new rule of a known age must visit the old records. Resetting that cursor would starve all rules of the age if buckets changed their rules often. So new rules get a cursor of their own, which merges with the older one once it has caught up. An age has three at most.

An action that finds its rule gone skips the object. If the same rule came back before the next pass, its cursor would have passed that object for good. So each write of a configuration has a random revision, and its rules are new ones.

## Lifecycle

- **Dates are refused.** No monotonic clock can prove that a date has come.
- **No rounding to midnight**, and no `x-amz-expiration` header. The header needs the rules on every put and get. With the present cache, 500 gateways of 16 threads would send 72,000 reads a second to a busy bucket's 9 groups, the hot spot that was just taken off the write path.
- The S3 simulator records each expiry as a delete, and checks in true time that a rule may have been in effect at the version's age. It catches an unconditional delete and trust in wall clocks within 200 seeds. It did not catch an action that ignores the removal of its rule in 20,000, since rules are also loaded in each pass; that has a unit test.

## Measurements

`python3 -m s3.measure_expiry`, on a quiet 32-core machine with 1 ms messages and 8 ms syncs, beside the peak mix of native requests:

| Nodes, gateways, requests a second | Expired each second | Read p99, without and with | Write p99 |
|---|---|---|---|
| 12, 1, 10,000 | 19,300 | 3.5 and 4.0 ms | 20.9 and 20.9 ms |
| 3, 1, 5,000 | 19,200 | 3.3 and 4.9 ms | 21.1 and 21.6 ms |

Each line is only the first of three alternations; the others were void. The script counted actions, and a pass loaded its rules only once, so after the rule was deleted its actions went on as no-ops into the next phases, at the full rate.
Their read p99 reached 6.0 and 9.7 ms. Rules are now loaded again each interval, and the script counts deletes. A run with 48 nodes and 3 gateways timed out before it printed anything.

The rate is the default limit of 20,000. With three gateways limited to 3,000 each, on a loaded machine, each took its share: 2,986, 3,003 and 2,996 a second.

All 12 selected lifecycle tests of ceph/s3-tests pass with a day of 10 s.

## For splits

Children inherit their parent's checkpoints and cursors within a range. Below 256 groups a parent spans several ranges, and a child in a later one starts its ages again, which is safe but late. It should take over the parent's state from the range of the parent's first hash.
