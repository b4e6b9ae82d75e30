# No group changed its voters while a moved monitor led

**Found by** an independent model tester of the operator's tools.

**Symptom.** A monitor was replaced at another address, as documented, and led. A drain never ended, a dead voter was never dropped, and a second failure stopped its groups.

**Cause.** A primary starts a voter change only while the leader echoes its heartbeats. Until its restart, it sends those to the monitor's former address.

**Fix.** The leader already probes a node whose heartbeats stop, over a connection that it opens itself. It now also echoes the heartbeat in the reply. It does so only after the upgrade, since a node of 0244dab takes
an echo as proof that its datagrams arrive.

**Cost.** None. A probe follows 2.5 s of silence and an echo counts for as long, so such a node still considers itself without monitors for a moment in each round.

**Tests.** `tests/cluster/test_moved_leader.py`.
