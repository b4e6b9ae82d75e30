# A reload dropped the gateway key, or waited for a passphrase

**Found by** an independent model tester of the guards.

**Symptoms.** With `gateway.key` absent at SIGHUP, servers logged `0 gateway` keys and S3 gave 503. With an encrypted TLS key and an open pipe as standard input, a gateway accepted no more connections.

**Causes.** `KeyRing::Load` allows an absent gateway key, for clusters without S3, and a reload used it unchanged. OpenSSL's default password callback reads the terminal or standard input.

**Fix.** A reload that would lose the gateway key fails like that of any other key, so the previous keys stay. The TLS context has a callback that refuses. Neither costs anything; to stop using S3, remove the file and restart.

**Tests.** `tests/s3/test_reload_without_gateway_key.py`, `test_sighup_refuses_an_encrypted_tls_key_without_a_prompt`.
