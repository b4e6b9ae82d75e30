# A Host with a trailing dot selected another bucket

**Found by** an independent model tester of the other testers' untried leads. `PUT /backup/clip` for `clips.s3.test.` wrote into the bucket
`backup`; so did any Host with a `--domain` that had a port or a dot at either end.

**Cause.** A Host that matched no domain fell back to path style.

**Fix.** Hosts and domains are normalized, a malformed domain is refused at the start, and so is a Host that may name a bucket but matches
no domain: [s3-compatibility.md](../s3-compatibility.md). That includes one with an empty first label.

**Test.** `tests/s3/test_client_quirks.py` (`test_every_spelling_of_a_virtual_host_names_its_bucket`), `S3RequestTest`.
