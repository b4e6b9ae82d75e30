# S3 against the peers at every size

This follows [s3-throughput.md](s3-throughput.md). MD5 shares vector lanes between uploads, TLS records share TCP segments, bodies are received in place, and nodes send unaligned ranges with `sendfile`.
