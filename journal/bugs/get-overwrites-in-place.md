# A killed `get` left a FILE with hard links or another owner partly overwritten

**Found by** a model developer, by reading the fix in [get-damages-its-file.md](get-damages-its-file.md).

**Symptom.** After SIGKILL, FILE held the first 32 or 256 KiB of an object of 32 MiB.

**Cause.** To keep the inode, `get` copied the download into FILE. Linux has no general call that replaces the contents of an inode atomically.

**Fix.** `get` only renames. It refuses a FILE whose links or attributes a rename would lose, before the download and again before the rename.
Renaming anyway was rejected, since it silently splits the links and changes the owner. An undo file needs a process that survives.

**Cost.** Such a `get` fails with code 9. Its message names two alternatives.

**Tests.** `test_get_never_overwrites_a_file_in_place`, `test_get_keeps_a_hard_link_that_is_created_during_the_download`.
