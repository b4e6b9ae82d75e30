# A takeover gave the group to a voter with a hung disk, for good

**Found by** an earlier reproduction of another bug, which freezes one node's file system under puts, at a load average above 150. It completed 20,135 to 45,677 of its 140,000 puts in three runs, and
reported a setup failure. I first took that for the machine's load. But its control, beside it, completed all of them in 50 s.

**Symptom.** One disk of three hangs. A false takeover then stops a group until that disk resumes, although its other two voters and all monitors are healthy. Nothing is lost.

**Cause.** The successor wins a ballot whatever the state of its disk. It is behind, so its peering catches up, until the store buffers no more. The monitors appoint the winner. They move a slow primary only to a voter that it lists as current, and
a peering primary lists none. [The same gap](retained-value-stops-group.md) had been closed for full primaries alone, and [the handover](full-winner-stops-group.md) runs only while no monitor answers.

**Fix.** Each cell is the wait of a put after a pause of the primary for 0.2 s, with a successor that lacks 24,000 records of 8 KB; six pauses in one run.

| Change | Wait |
|---|---|
| None | Until the disk resumes |
| The monitors replace any slow or full primary that peers, by any healthier voter | 1.9 to 2.0 s: the appointment of the winner, its report, and the next appointment |
| Also, while a monitor answers, a successor whose sync has run for 2 s accepts no offer | 0.21 to 0.22 s |

The first is still needed: a disk can hang after its node has won, or be slow without hanging. The second costs no availability, since the successor and the third voter could not commit without the old primary. It ignores hung reads, with which they can.
It does not apply without monitors, where only the successor's ballot replaces a primary that has restarted. A declined offer is a lost message, so the model is unchanged.

**Tests.** `tests/promises/test_hung_winner.py`, which failed 3 of 3 runs before, at least two of them already by a false takeover during its puts; `TakeoverPolicyTest.ReplacesASlowWinnerThatCannotEndItsPeering`; `TakeoverTest.SuccessorWithAHungSyncLeavesTheGroupToTheOldPrimary`.
