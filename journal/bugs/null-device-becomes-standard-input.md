# A put from a closed standard input stored an empty object

**Found by** the gate, before any release had it: `kaskade put KEY /dev/stdin <&-` exited with 0, and replaced the object.

**Cause.** The store opens `/dev/null` in a static initializer, before `main` reserves the closed standard descriptors, so it became descriptor 0.

**Fix.** It is duplicated above the standard descriptors. No cost.

**Test.** `test_a_closed_descriptor_is_an_error` in `tests/cluster/test_command_files.py`.
