# SIGHUP ended nodes and monitors

**Found by** an independent model tester of the operator's tools. Operators send that signal to make a server read its configuration again.
systemd counts it as a clean exit, so `Restart=on-failure` would not have restarted the process.

**Cause.** Only the gateway had a handler.

**Fix.** Nodes and monitors also log and ignore it.

**Cost.** A server that was started from a terminal outlives that terminal.

**Test.** `test_server_ignores_sighup` in `tests/cluster/test_process_environment.py`.
