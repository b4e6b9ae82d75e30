# A voter with an open promise read past the voters of its row

**Found by** the simulator, in 1 of 20,000 seeds. It was never released.

**How it showed.** A failed bounds assertion in `GetBallotOwner`. Release builds have no such assertion, and compared a stale member.

**Cause.** A voter that had refused an append looked up the owner of its promised ballot, after a voter change had left the row with two voters.

**Fix.** It does so only in a row that allows takeovers. That costs nothing.

**Test.** `OpenPromiseTest.OutlivesAChangeToTwoVoters`, which fails in builds with assertions.
