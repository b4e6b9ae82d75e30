# Two monitors marked each other's nodes down without end

**Found by** an independent model tester of scenarios from public bug reports.

**Symptom.** Two sites lost their link, while both reached etcd. Each site's monitor marked the other's nodes down and its own up, several times a second, and at times no node was up.
A partition between equal sets of racks alone stopped writes.

**Cause.** A monitor that hears no beacon of the last committer leads, and nothing broke the tie. Takeovers (`takeover.md`) ended the long stalls of both cases, so the tester's scripts passed. The logs showed that the fight went on.

**Fix.** A leader that sees its epoch followed by one of a monitor that it does not hear has a rival. It yields if it hears fewer than half of the nodes, or half and has the higher index. It commits again once it hears the rival or most nodes.
If no other monitor can lead, it also tries after 10 s, doubled for each repetition up to 5 minutes, since the rival may have died. The split now settles within 3 to 9 epochs.

A fixed order by index would let the smaller site win. A lease in etcd would replace the timeout, but cost a write for every renewal.

**Both hear most nodes.** Neither yielded then. A yield by index would need a timeout, after which both lead again. But two such monitors share a node, so they now send their beacons through one, and the usual rule chooses the leader.
An independent model tester of that fix found that such a leader no longer handed over when it was also cut off from a node, so `status` stayed wrong: the handover now counts relayed offers too.
A relayed beacon counts only for those two choices: a monitor on the smaller side sends none, and yields as before. While a monitor is down, each other one sends 33 small messages a second to the nodes in turn.

**Limit.** An equal partition among the nodes alone may get no verdict, or marks that make `status` call serving groups unavailable. In 3 of 3 runs of 25 s without a verdict, all 32 groups took puts through takeovers and `status` was right.
A tie-break was not added: its marks would leave the groups with two voters on the marked side without a live pair.
Six later runs confirm that. Five got no verdict, and all 32 groups took puts. The sixth marked 3 of 8 nodes down, and only 16 groups did. Never marking a member of a group's last working pair would be better,
but an idle primary that is cut off reports such a pair too, and would then stay up.

**Test.** `tests/cluster/test_site_partitions.py` and `test_partial_partitions.py`.

The finder's script failed 1 of 3 later runs, beside a full test run: one of 442 puts on the serving site took 2.8 s, where it allows 2 s.
