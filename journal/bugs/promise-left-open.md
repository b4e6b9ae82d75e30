# A promise stays open without monitors

**Found by** an independent model tester of the core, by reading.

**Symptom.** With the monitors down, the winner of a ballot died after its row had reached the old primary, but not the third voter. The two survivors never served (3 of 3 runs on real processes, with
`ignore-peers` on the third voter from the moment of the win).

**Cause.** The third voter repeated its offer to the dead winner, and its open promise kept it from making another. The old primary followed the dead winner, and so sent no append that would have prompted one.
Likewise, a voter that had offered to the old primary could not turn to the successor if that primary then died.

**Fix.** A voter whose offer is overdue sends its row to both other voters, and one that knows a higher term answers with its own. That closes the promise, and the next hint starts an ordinary takeover. An overdue offer to the
old primary no longer prevents a higher one to the successor. The model already allows an offer at any time.

**Cost.** Two small messages every 200 ms while an offer is overdue.

**Tests.** `TakeoverTest.WinnerThatReachedOnlyTheOldPrimaryIsReplaced` and `TakeoverTest.OldPrimaryThatFailsBeforeItWinsIsReplaced`.
