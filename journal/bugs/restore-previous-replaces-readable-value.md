# `restore-previous` replaced a value that was readable

**Found by** an independent model tester of the core. After a power cut the new primary lacked a blob that another voter served. Until it had pulled the blob, the command wrote the older value over an acknowledged one.

**Cause.** The primary keeps the retained value until its own copy is intact, and the command took that value's existence for proof of a loss.

**Fix.** The command first reads the current version to its end, and goes on only if the nodes deny having an intact copy. The first attempt went on after any failure, and an
independent model tester of that fix had it replace the value by pausing the holder during the read.

**Cost.** The command fails while a possible holder is silent.

**Test.** `tests/promises/test_restore_during_outage.py`. The first test passed without the fix whenever the holder became the primary, so this one repeats its setup until it does not.
