# One failed `open` made every later cold read of a blob fail

**Found by** an independent model tester of the assumptions about the kernel, by reading.

**Cause.** `File::LoadIntoCache` opened `/dev/null` at its first call, and kept the result even if no descriptor was free. Each later call failed with `EBADF`, which counts as damage.

**Fix.** The process opens it at its start. No cost.

The same tester read that `RestartProcess` executed the target of `/proc/self/exe`, which does not exist after a package has replaced the program, so the node exited. It now executes the path with which it was started.

**Tests.** `FileTest.LoadIntoCacheNeedsNoFreeDescriptor`. The restart after a replacement has no test of its own.
