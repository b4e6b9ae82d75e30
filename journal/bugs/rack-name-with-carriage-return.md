# A rack name with a trailing carriage return or space was another rack

**Found by** an independent model tester of the handling of bad input.

**How it showed.** Two nodes got `--rack` from an inventory file with CRLF or a trailing space. 44 of 68 sampled groups then had two or three voters in that rack, `status` named no risk, and `nodes` showed one of the names like the right one.

**Cause.** Only the name's size was checked. The same held for `--host`.

**Fix.** The node removes white space, no-break and zero-width spaces and byte order marks from both ends of either name. It refuses a name that is then empty, or has a control character. A first version also refused invalid UTF-8. That broke the test of a Latin-1 host name in the metrics, and would have stopped such nodes at an upgrade for no gain.

**Rejected.** Refusing such names, in the node or in the monitor. The user's meaning is clear, and a node that has run with one would not restart during the upgrade.

**Cost.** Such a node changes its rack at its next start, and the copies that then share a rack move.

**Tests.** `tests/cluster/test_domain_names.py`.
