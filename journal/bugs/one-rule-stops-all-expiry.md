# One bucket's rule stopped the expiry of all others

**Found by** two independent model testers, of versions and of full clusters.

**Symptoms.** On full disks, the refused delete markers of one bucket kept another bucket's objects, which would have freed the disks, for over 3 days. A key with 10,000 small versions and a rule with a size filter did the same without any fault.
The expiry of 1,999 versions of one key wrote about 70,000 log entries.

**Causes.**

- All rules of one age shared a cursor in each group. A turn started at the first failed record again, and a page waited for all its actions. One rule that could not be read also stopped its whole cursor.
- Each version's action listed all older versions, and the concurrent actions of a page each deleted them.

**Fix.**

- A rule is *lagging* if an action has failed, or if it has used the most time on a cursor that a turn did not finish. `RangeState::SetRules` moves such a rule, and one that cannot be read, to a cursor of its own, which merges again once it has caught up. The stored format already allowed that.
  Lagging cursors have their own workers, and do not count toward the limit that makes new rules wait. A page starts no more actions after the length of a turn.
- The versions of one key in a page are one action, which deletes behind the newest that is readable. Past the oldest of them it ends after 64 versions that stay, if the last of those is readable, since that one's own action covers the rest.

| Rejected | Why |
|---|---|
| A cursor for each rule | Each scans the whole feed, and 1,000 buckets would multiply that and the range's record |
| Continuing from a position in memory | The stored cursor never moves, so each round repeats more of the other rules' actions |
| Ending at the first version that stays | It reads every version of every key, also where nothing is due |
| Remembering how far each key is clean | The rules are loaded again in each pass, and another gateway may take the next turn |

**What remains.** A version that an operator restores behind over 64 newer ones that a size filter keeps does not expire. One action that takes minutes, as the read of a very large successor, still holds one of a gateway's 4 turns.

**Cost.** A lagging rule scans its part of the feed once more, and the other rules repeat the actions of one turn. Behind 64 versions that stay, each action reads one of them.

**Tests.** `DelayedCursorsTest.*NoOther*`, `NoncurrentExpiryTest.*`, `tests/s3/test_expiry_of_many_versions.py`.
