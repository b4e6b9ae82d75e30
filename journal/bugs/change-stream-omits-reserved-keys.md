# A change stream at cluster version 2 omitted keys with the group-local prefix

**Found by** the model that fixed [the listings](index-hides-reserved-keys.md), by reading. Reproduced on real processes.

**Symptom.** `changes` printed nothing for such an object, although it is an ordinary one below version 3.

**Cause.** Nodes and cursors omitted every key with that prefix.

**Fix** (`IsStoredGroupLocalKey`). They omit only keys that also end with hash 0, as each group-local record does. A test of the cluster version was rejected: a consumer that is behind at `finish-upgrade` would miss the deletes that this command requires.

**Cost.** None for other keys. By reading, an object whose key has the prefix and ends with 8 zero bytes is still omitted.

**Test.** `tests/cluster/test_change_stream_of_reserved_keys.py`.
