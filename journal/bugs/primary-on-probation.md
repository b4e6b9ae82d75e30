# A node on probation keeps the groups that it wins

**Found by** the promise audit, a model-written checker (scenario `timers`).

**Symptom.** On a loaded machine, a restarted node was the primary of a group after 5 s, although its probation was 25 s.

**Cause.** Not the hand-back. Voters know of no probation, so the node won a ballot as the successor of a primary that answered late. The monitors then appointed every winner.

**Fix.** The monitors appoint the remaining voter instead, if it is current, healthy and a target, and is not on probation. The appointment starts a term in either case.
A first attempt also excluded voters that had just lost a ballot. Under overload nearly all have, and the audit still failed.

**Limit.** The node leads for the second until that appointment, and stays the primary if no other voter is fit. Refusing the ballot would stop the group when its primary really fails.

**Cost.** Writes that wait at the winner are retried at the new primary.

**Test.** `ProbationTest`.
