# Three ways to drop a last copy

## Past members were released on unread copies

With one bit flipped on each of the 3 voters during a move, the past member deleted the only intact copy. The missing counts were 0, because nobody had read the payload.

| Option | Extra reading for one move | Verdict |
|---|---|---|
| Wait for a scrub pass | None | At 4 MiB/s a pass over 10 TB takes 28 days |
| Every voter reads the group | 3 times its size | Needs a message, and protects no last copy that the next option does not |
| The primary reads the group | Once its size | Chosen. Primaries are spread evenly, and it works beside nodes of the previous release. |
| Read during the move | The same, but overlapped | A long move leaves a long gap between the read and the release |
| The leaving node asks before it deletes | Only what it holds | The row no longer names it, so nobody can pull from it |

The read counts as serving recovery, so all its limits apply. Damage that it finds joins the missing set, which already blocks the release.

I first overlooked stand-ins. After an outage of 30 s each group has one as a past member, and its primary would have read everything for a node that
holds 30 s of writes. The primary that saw the stand-in join now reads only later records. After a change of primary it reads all.

A learner that loses its target before it was a voter deleted its partial copy at once, unread. The monitor now makes it a past member, so the same read precedes its release.

## `declare-lost` ignored a copy that was catching up

A rebuild gives up its log position, and a new learner has none until its last page. The assessment took both for empty, said "no copy survives", and the new
lineage erased their objects. A copy now ranks by its newest record if that is past its log.

`GroupInspection` cannot gain a field. Reporting the record's position as the end of the log was the shortest fix, but `explain` would then show a log that does not exist.
It travels in two gauges. A search with a doubling step finds it in about 2 log n index seeks, and in one if the member is not catching up.

## An unacknowledged write hid an acknowledged value

The primary P alone holds a put, its payload is damaged, and voter W is wiped. The third voter has the acknowledged value. P and W may have committed
the put, so peering kept it, and every member replaced the good value by a record without a payload.

**Proof that it never committed.** If the third voter lacks the entry, only P's copy could have completed a pair.

| Option | Verdict |
|---|---|
| Sync the commit index before each acknowledgement | A second sync for every write |
| Trust that P's disk shows no apply record | That record is written after the acknowledgement |
| Have P record a stall, and stop counting its own copy until it has recorded the end | Chosen. It costs one sync after a stall of 200 ms, and nothing otherwise. |

Only P's own vote is withheld, so two followers still commit beside a hung disk of P. The mark is a no-op with metadata, which old releases store like any other.

Two holes came from reading. P's report still claimed the entries as acknowledged, from which a new primary could have committed them. And peering may drop a damaged entry
that follows a mark, so that an outdated mark becomes the last entry. A plain no-op therefore precedes any payload after a mark.

**Without a proof**, the older value must be neither served nor deleted.

| Option | Verdict |
|---|---|
| Block the group until an operator decides | One object would cost a whole group |
| Drop the entry, and flag the key | A learner may have applied that position |
| Keep two versions of a key in the store | A new disk format, and catch-up, scrub and recovery would each need to know it |
| Keep it on the primary, in a reserved group | One copy, which stays behind when the group moves |
| Append a copy under a reserved key of the same group | Chosen. It is replicated and repaired like any object, and `restore-previous` is an ordinary get and conditional put. |

A blob is copied, not shared, because a store releases a blob with the first record that uses it. The group waits for that copy.

At first it went on without a copy after 5 s, so that a lost payload or an exhausted disk could not become an outage. That deleted the last copy whenever the disk was exhausted, a holder
was slow, or the value took over 5 s to fetch. Time is no proof, so the timer is gone:

| Case | Now |
|---|---|
| The primary's disk is exhausted | This group waits for space, which the other groups can free. Moving the old record to the retained key would need none, but needs a new kind of mutation in the store. |
| The primary lacks the value | It pulls it, and gives up only after a denial from every voter that may return. Those have nearly always reported already, so this adds no wait for a down node. |
| The lost write is a blob | No store knows that at the boot. Reading each uncommitted blob in each peering would lengthen every failover, so the primary does it only if a voter has lost its copy. Two silently damaged copies are the same loss as just after the commit. |
| The source of rule X is damaged or catching up | The copy is installed as a record after the highest index, since records past the log may occupy the next ones |

The sweeper reads a blob before it deletes the value retained for it. A blob that is not marked as missing may be unread.

Rule X commits a damaged tail as before. Skipping the entry would erase another survivor's intact copy of it.

## A release that the primary had forgotten

Simulator seed 27976: an unused blob was released, and a voter lagged behind that entry. The primary forgot the result, and the client's write arrived. The other voters copied
the blob from the lagging one and acknowledged it. Both copies were then corrupted, and the lagging voter applied the old release and deleted the last one.

| Option | Why not |
|---|---|
| Skip a release if a later entry uses the blob | The voter applied the release before it had that entry |
| A lagging voter serves no unused blob | The client, or a voter that skipped the release in a catch-up, can supply it too |
| Give the release a timestamp, so that the result horizon covers it | A client answers "stale" with a new timestamp for the same blob |
| Append a blob write only once all voters have applied the forgotten results | One lagging voter would stop all uploads |
| A tombstone under a reserved key beside each release | Chosen. Tombstones are replicated, and are never purged before every voter has applied them. A blob write costs one more lookup. |

3 of 40,000 seeds then never became clean: a voter in a catch-up kept asking for releases, whose tombstones grew faster than its pages of one record. It now asks only while it follows the log.
