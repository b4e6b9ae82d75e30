# ffmpeg's uploads were lost

**Found by** an independent model tester of the S3 gateway. Over HTTPS, ffmpeg exited with 0 and 9 of 10 objects were missing.

**Cause.** ffmpeg closes without waiting for the response. Unread TLS 1.3 session tickets turned that into a reset, which discarded the end
of the body. Looking for the same mistake showed a second: a disconnect cancelled the request after 0.5 s, so slow disks lost a complete
body over HTTP too.

**Fix.** The gateway sends no tickets, so each TLS 1.3 connection costs a full handshake. A disconnect does not cancel a chunked request
without `Expect`; the request timeout and the limit on waiting requests still bound it.

**Test.** `tests/s3/test_client_quirks.py` (`test_tls_sends_nothing_…`, `test_streamed_upload_is_stored_…`).
