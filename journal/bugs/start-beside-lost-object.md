# One lost object stops the start of a node with an unreadable segment

**Found by** an independent model tester of the check before a salvage. An object had no intact copy. A node that was no voter of its group had an unreadable segment, and each of its starts failed although all other nodes were up (P11, P18).

**Cause.** `CheckOtherVotersHaveHistory` checks every group, and counts no copy that lacks a payload. This is a regression of the [fix for a former member's last payloads](read-errors-during-replay.md).

**Open.** The node cannot tell whether its unreadable batches hold that payload, so a weaker check would bring back that lost write. `rm` of the lost objects ends the outage, and so does `--discard-unreadable-data`.
The error said that 0 voters answer; it now says that their copies lack payloads.

**Test.** `tests/promises/test_start_beside_lost_object.py`, expected to fail.
