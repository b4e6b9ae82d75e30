# A stand-in joined at commits that its lone voter then forgot

**Found by** a model developer, in 1 of 4,000 seeds of the simulator. It was not reproduced on real processes.

**Symptom.** A group of two voters lost one disk, and never served again, although the other voter had every entry.

**Cause.** A stand-in had joined the log at the primary's commit index, which the primary then lost in a restart. The backfill needs a source that has applied that index, and the lone voter commits nothing before the stand-in votes.

**Fix.** Until its first entry commits, a primary applies what a log-only member has committed through its start, once that member's log matches through the first entry. Peering does the same with the reports of voters.
The entries were committed before, so the models, in which any member may learn of a commit, are unchanged.

**Cost.** One loop over the members in each poll of a term's first round trip.

**Test.** `LargeGroupTest.LoneVoterAppliesTheCommitsThatItsStandInHasJoinedAt`.
