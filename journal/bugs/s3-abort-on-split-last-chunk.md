# A gateway aborted on an empty chunked body

**Found by** `request_fuzzer` in CI, now and then.

**How it showed.** Beast's assertion `n >= 5` in `parse_chunk_header` failed. Release builds keep assertions, so a real gateway aborted too, also
that of 0244dab. It took only a valid, signed PUT with `Transfer-Encoding: chunked` and an empty body, whose first reads ended after 3 and 4 bytes.

**Cause.** After `0\r\n`, Beast 1.81 asks for more input, and then asserts that it has 5 bytes. The gateway called it again with 4.
After an earlier chunk the unparsed input starts with that chunk's `\r\n`, which is why only empty bodies failed.

**Fix.** `HttpParser` passes Beast the input of a chunked body only if it has 5 bytes or more. At least that many always remain, since Beast
consumes the last chunk and the trailers at once. The header section was already passed only when complete.

**Cost.** Up to 4 bytes of a chunked body wait for the next read.

**Test.** `tests/s3/test_split_chunked_body.py`, `HttpParserTest`, and `split_last_chunk` in the fuzzer's corpus.
