# A path-style request with a dotted Host is refused

**Found by** a model review of the manual against the promises of 0244dab, in which path style always works.

**Cause.** The fix for virtual-hosted writes that reached another bucket refuses each Host that may name a bucket and matches no domain
([s3-compatibility.md](../s3-compatibility.md)).

**No fix serves both.** `PUT /photos/a` with `Host: store.example.com` has the same bytes and the same signature whether its client means the key `a` in `photos`, or
`photos/a` in `store`. So a gateway that serves every path-style request writes or deletes in the wrong bucket for a virtual-hosted client, which is worse than an error
that names the missing option. Serving the request unless the bucket `store` exists still misdirects a client whose bucket is mistyped or deleted, and lets one CreateBucket stop all clients.

**Test.** `tests/s3/test_path_style_hosts.py` is expected to fail without `--domain`. `test_virtual_host_of_an_unknown_domain_is_refused` shows the other side.
