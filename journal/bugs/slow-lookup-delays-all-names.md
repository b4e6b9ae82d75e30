# One slow lookup of a name delayed all others

**Found by** two independent model testers, of the clients and of scenarios from other stores' bug reports. With the first of two name servers silent, a put to 15 named nodes ended after 90 s with an
unknown outcome. With DNS silent, half of all opens failed although one monitor was in `/etc/hosts`.

**Cause.** The resolver looked up all queued names in series on one thread, published no result before the last, and its destructor waited for that thread.

**Fix.** Each lookup has a detached thread of its own, 128 at most. Refreshes of known addresses may take only 16 of them, so that a name that a request waits for finds one. The put now takes 10 s, which is its two lookups.

**Test.** `test_a_client_opens_while_the_lookups_of_other_monitors_hang` in `tests/cluster/test_process_environment.py`.
