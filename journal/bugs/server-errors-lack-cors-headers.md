# Server errors lacked CORS headers

**Found by** an independent model tester of the guards.

**Symptom.** A page could not read a 501 or 507 unless the gateway's thread had read the bucket's rules in the last 4 s.

**Cause.** `AddCorsHeaders` read the rules only for a status below 500, so that an outage would not delay its errors.

**Fix.** It reads them for every status. Removing the condition was not enough: a request that has timed out has a cancelled scope, in which the read fails at once. The read now has its own scope.

**Cost.** An error for a request with `Origin` comes up to 4 s later if the rules are unreadable too, as a success already did.

**Tests.** `tests/s3/test_cors_headers_of_server_errors.py`.
