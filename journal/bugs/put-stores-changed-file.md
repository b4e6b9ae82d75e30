# `put` stored a prefix of a file that shrank

**Found by** an independent model tester of the others' untried leads.

**Symptom.** Exit code 0, and the object had bytes that the file never consisted of.

**Cause.** Any end of file counted as the end of the contents.

**Fix.** At the end, `put` reads the file again and compares length and checksum. A file that only grew passes, and so does one of `/proc` or `/sys`.
The first version read again only after a change of size or timestamp; a model tester of the fix overwrote the file through a mapping, which changes neither.

**Cost.** `put` reads a regular file twice.

**Tests.** `test_put_of_a_file_that_changes`.
