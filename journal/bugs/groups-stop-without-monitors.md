# Without monitors, a group stopped although its primary and another voter ran

**Found by** independent model testers of the core and of untried leads, in two ways.

| Cause | Fix |
|---|---|
| A primary started a voter change that only a monitor can end. Its check for a monitor accepted an echo of 2.5 s before. | Before it drops a live voter, it has a monitor raise the row version. That costs one more epoch for each move. |
| The last map had a voter down that had resumed, and the primary sent it nothing. | While no monitor answers, the primary probes such voters and uses one that replies. Safety never depended on down marks of voters. |

**What remains.** If all monitors fail during a change, which takes one sync of the new voter and one epoch, it stays pending, and a commit needs a pair of the old and of the new voters. The primary cannot withdraw it, since its request may have been
committed. The group then survives the failure of any one follower, but not of two.

**Tests.** `AbsentMonitorTest`.
