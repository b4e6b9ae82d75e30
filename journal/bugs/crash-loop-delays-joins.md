# A new node in a crash loop keeps the other new nodes from joining

**Found by** an independent model tester. Still open.

**Symptom.** While one new node restarts every few seconds, another new node gets no groups. `kaskade add` admits it at once, and no request is affected.

**Cause.** `NodePolicy::AdmitJoiningNodes` waits until no joining node has changed for 10 s. A fix could ignore nodes that flap; none has been built.

**Test.** `tests/cluster/test_join_beside_crash_loop.py`, expected to fail.
