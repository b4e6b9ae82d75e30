# Input that was not understood got another meaning

**Found by** an independent model tester of the S3 gateway, an independent model tester of the other testers' untried leads and an earlier model
tester. A copy from `KEY?v=2` copied `KEY`. Conditions with RFC 850 or asctime dates were dropped. An unknown
subresource returned the object, `aws-chunked` framing was stored, a copy ignored its checksum, an `If-Match` delete of an absent key
succeeded, ListObjects did not encode `Prefix`, and quotes in `s3.keys` became part of the secret.

**Cause.** The parsers skipped what they did not know.

**Fix.** Each operation lists what it understands, and refuses the rest: [s3-compatibility.md](../s3-compatibility.md).

**Test.** `S3RequestTest.CopySourceHasNoParameterExceptTheVersion`, `OperationsTest`, `CredentialsTest`, `tests/s3/test_client_quirks.py`,
`tests/s3/test_http.py`, `tests/s3/test_atomicity.py`.
