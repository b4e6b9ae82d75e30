# Past 1 MiB of S3 keys, no revocation applied and no gateway started

**Found by** an independent model tester of the guards, with one scoped key for each of 10,500 users.

**Cause.** Gateways read at most 1 MiB, which the manual did not state. `gateway-key` appended without reading the file, so it could also add a key to a malformed one. A reload then kept the previous keys, the revoked one included.

**Fix.** `gateway-key` locks the file, loads it as a gateway does, and refuses if that fails or the new line would pass the limit. The limit is 16 MiB and in the manual. Each gateway thread had its own copy of all keys, which would have multiplied that size; they now share one.

**Cost.** `gateway-key` parses the whole file.

**Test.** `tests/s3/test_key_file_limit.py`.
