# A follower's pause of 100 ms stalled large overwrites for 3 s

**Found by** an independent model tester that checked recorded histories.

**Symptom.** About a second after the pause, all large puts of the group took 3.1 s.

**Cause.** The follower completed a blob whose record had been replaced, and asked for its release. That entry raises the index that each `BlobRequest` names. A member ignores the request until it knows that index as committed,
which only the next append told it, and no large put could be appended without an answer.

**Fix** (`Replicator::PollMember`). The primary sends its commit index as soon as that covers an untracked index which the member has not been sent.

**Cost.** At most one empty append to each member for each rise of that index, and none if another append carries it.

**Test.** `tests/promises/test_large_overwrites_beside_paused_follower.py`.
