# At a limit on threads, one put aborted all three replicas

**Found by** an independent model tester of crashes, the transport, keys and limits, who lowered `RLIMIT_NPROC` of running nodes.

**Cause.** A `WorkerPool` ended all its threads after 5 idle seconds and started them on demand, and let the exception of `std::thread` escape. The resolver did the same with `std::async`.

**Fix.** Each pool starts its first thread with the process and keeps it. Further threads are optional, so a limit only delays tasks. A lookup that gets no thread fails like any
other, and the cached address stays in use. A process that cannot start its first threads still ends, before it has joined. Running the task on the caller was rejected: it would put disk waits on the event loop.

**Cost.** About nine idle threads for each node. 2,400 nodes then needed 36,000 tasks, above the kernel's default `pid_max` of 32,768. So pools now start all threads on demand, and one
reserve thread for each process runs the tasks of those that get none. At the limit a long task then delays the other pools too.

**Test.** `test_nodes_store_objects_while_they_cannot_start_threads` in `tests/cluster/test_process_environment.py`.
