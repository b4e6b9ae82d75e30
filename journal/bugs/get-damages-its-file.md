# `get` left FILE damaged, or replaced what it should have kept

**Found by** an independent model tester of the others' untried leads, and an independent model tester of the clients.

**Symptom.** After exit code 0, a write error or a power loss left FILE empty or damaged. `get` replaced a log behind `/dev/stdout` and a dangling link, changed FILE's owner, broke its hard links,
and replaced FILE although printing the JSON line then failed.

**Cause.** The temporary file was renamed without a sync, over whatever the name resolved to.

**Fix.** `OutputFile` follows links itself, and writes to a duplicate of a named descriptor. It copies owner, permissions and extended attributes, syncs, renames, and syncs the directory. The JSON line comes first.
Where a rename would change more than the contents, the synced download is copied into FILE after `fallocate`. A model tester of this fix found that two such copies mixed, and that a
non-blocking `/dev/stdout` failed; a lock and `poll` fixed those.

**Cost.** Two syncs for each `get`. The copy is not atomic: if the disk fails in it, the code is 5 and the download is kept.

**Tests.** `test_get_*` and `test_non_blocking_pipes_carry_whole_objects` in `tests/cluster/test_command_files.py`.

The copy has since been removed: [get-overwrites-in-place.md](get-overwrites-in-place.md).
