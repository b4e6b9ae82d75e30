# A get reported a loss while the last holder was only down

**Found by** independent model testers of the operator's tools and of the answers of commands.

**Symptom.** A get exited with 8 (P25), and succeeded once a node had returned. That node was either a former member that no row named any more, or a drained member whose latest start had been on an empty directory.

**Cause.** The client asked only about the members of the row, and took an ended generation for a destroyed store. The map did not show whether an operator had given up a node's stores.

**Fix.** `declare-lost`, `rebuild-map` and `remove` set the node's weight to 0, which no node may boot with. The encoding of the map is unchanged, and the next boot sets the weight again.
The client reports a loss only while no node with a weight is down. Until then it waits, and its timeout names such a node.

**Cost.** No process knows which groups a down node holds as a former member. So while any node is down, the get of a lost object ends with code 4 instead of 8, and `restore-previous` refuses,
until that node returns or is declared lost. A node that earlier monitors have declared lost must be declared again for that.

**No fix is possible while the node runs on the empty directory.** Compare two histories: in one the disk with the last payload is unmounted, and in the other it is destroyed and replaced.
The node starts on an empty directory in both, so every process has the same state and receives the same messages, and the get has the same result. In the second history every holder is up and lacks the payload,
for which P25 requires code 8, and `restore-previous` depends on it. Only a confirmation by an operator after each replacement of a disk could separate them. Nothing is deleted, and the get succeeds once the disk is back.

**Tests.** `tests/promises/test_down_former_member.py` and `tests/promises/test_last_payload_on_former_store.py`, whose case with a running node is expected to fail.

## Finds of an independent model tester of this fix

- **Regression.** `add` of a node that was declared lost before the first placement made every leading monitor abort, since that placement counted a node with weight 0. It now omits such a node (`tests/cluster/test_lost_node_before_placement.py`).
- **Gap.** If the former member crashed while etcd was paused, the map kept it up, the primary forgot it after 5 s, and a get exited with 8. A voter that lacks payloads now keeps a former holder until the map shows it as down (`tests/promises/test_down_former_member_without_etcd.py`).
- **Regression of that,** found by the next tester. With two former holders, the relay always asked the one with the lower ID, and so waited for a crashed one beside a running one. It now asks silent holders last (`tests/promises/test_relay_beside_silent_former_member.py`).
