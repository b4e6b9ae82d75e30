# The C API failed in exit handlers, in forked children and at the limit on threads

**Found by** an independent model tester of the clients.

**Symptom.** A failing call in an `atexit` handler wrote into freed memory. A child's first get hung. `kaskade_open` aborted its caller.

**Cause.** The error text was a `thread_local` string, which `exit` destroys first. The child inherited a locked mutex. An exception of `std::thread` escaped.

**Fix.** The text is an array. A child starts with an empty table of results, and with its own memory budgets, which were also destroyed too early at exit. A thread that cannot start gives code 9.
A model tester of this fix found that a child hung when an inherited exit handler closed the parent's client; that now does nothing.

**Cost.** Results that a child inherits stay allocated in it.

**Tests.** `tests/cluster/test_library_lifetime.py`.
