# A group-local key that lost a fork was erased

**Found by** an independent model tester of the operator's tools. The put was neither served nor quarantined.

**Cause.** A group stores such a key with hash 0, so its record does not say which group it belongs to. The quarantine skipped it for that reason.

**Fix.** The quarantine gives the key the first hash of its group's range. That tells the records of two groups apart, and lets `restore` address the right one. The gateways' fences are kept like truncated entries, since no operator restores them.

**What remains.** If the group is split after the version was quarantined, `restore` writes only the lower child; `--as` writes another.

**Cost.** None outside forks.

**Test.** `test_forked_group_local_keys_return_to_their_groups` in `tests/cluster/test_quarantine_evidence.py`.
