# Refused nodes made all monitors lead

**Found by** an independent model tester of [the fix for withheld replies](boot-reply-needs-unreachable-leader.md). Three nodes of 0244dab were refused and restarted every second. All three monitors then reported that they led; no request failed.

**Cause.** A standby counted each refusal that it withheld as work that the leader ignores.

**Fix.** Only a reply that lets a node boot counts.

**Cost.** A node that must be refused, and that the leader cannot reach, keeps waiting instead of exiting.

**Test.** `BootTest.KeepsOneLeaderBesideARefusedNodeThatRestartsInALoop`.
