# A key that starts with `-h` made a command exit with 0

**Found by** an independent model tester of the clients. Without `--`, `put`, `rm` and `get` of the key `-hQ3xYz` printed the help and exited with 0, as if they had run.

**Cause.** CLI11 reads that argument as `-h -Q3xYz`, and a call for help was a success. [version-flag-skips-write.md](version-flag-skips-write.md) is of the same kind.

**Fix.** The help needs `-h` or `--help` as a separate argument. Otherwise the command gives code 3, as for other keys that start with `-`.

**Cost.** None. The keys `-h` and `--help` themselves still print the help without `--`.

**Test.** `tests/cluster/test_help_flag_in_key.py`.
