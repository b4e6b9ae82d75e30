# `put` and `rm` with `--version` exited with 0 and wrote nothing

**Found by** an independent model tester of the clients, as a misspelling of `--if-version`.

**Cause.** A command passes unknown options to the program, whose `--version` printed the release and succeeded.

**Fix.** With a command, `--version` gives code 3.

**Cost.** None.

**Test.** `tests/cluster/test_version_flag_after_write.py`.
