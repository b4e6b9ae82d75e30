# A new node in a crash loop keeps the other new nodes from joining

**Found by** an independent model tester.

**Symptom.** While one new node restarts every few seconds, another new node gets no groups. `kaskade add` admits it at once, and no request is affected.

**Cause.** `NodePolicy::AdmitJoiningNodes` waited until no joining node had changed for 10 s.

**Fix.** Only a node's first boot makes the others wait. One that has restarted joins once it has been up for 10 s.

**Test.** `tests/cluster/test_join_beside_crash_loop.py`.
