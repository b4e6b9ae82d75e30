# The gateway mishandled signals

**Found by** an independent model tester of the S3 gateway, an independent model tester of the other testers' untried leads and an earlier model
tester. It accepted connections for 49 s after SIGTERM, crashed at shutdown now and then, and ended at SIGHUP.

**Cause.** The listener closed only after the sweeper's current page, which waited for an unavailable group. Background tasks outlived their
handlers. SIGHUP had no handler.

**Fix.** The listener closes at once. The sweeper runs on a client's thread in a scope that shutdown cancels. The clients' threads end
before the handlers are destroyed. SIGHUP is logged and ignored.

**Test.** `tests/s3/test_signals.py`. Every test that uses `run_gateway` checks the exit code after SIGTERM.
