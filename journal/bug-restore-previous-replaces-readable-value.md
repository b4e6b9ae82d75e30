# `restore-previous` replaced a value that was readable

**Found by** an independent model tester of the core. After a power cut the new primary lacked a blob that another voter served. Until it had pulled the blob, the command wrote the older value over an acknowledged one.

**Cause.** The primary keeps the retained value until its own copy is intact, and the command took that value's existence for proof of a loss.

**Fix.** The command first reads the current version to its end, and exits with 2 if it can. That costs the time until the read fails.

**Test.** `tests/promises/test_restore_readable_key.py`.
