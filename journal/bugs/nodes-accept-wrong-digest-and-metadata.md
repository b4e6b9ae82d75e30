# Nodes acknowledged a put with a wrong digest or undecodable metadata

**Found by** an independent model tester of S3 buckets, with a faulty wire client.

**How it showed.** A put whose checksum differed from its staged blob's was acknowledged. Its get gave code 8, and after a node's wipe the group never became clean. A put with undecodable metadata failed every native listing that included its key, with an error that named none.

**Cause.** A voter confirmed any complete blob of that ID, since the store keeps no checksum of a whole blob. The validation checked only the metadata's size.

**Fix.** A voter confirms a blob only for the digest with which it was completed. It remembers the latest 4,096, and reads any other blob once. A retry with another digest starts its confirmations again.
The validation decodes the metadata of a write and of its side records. It does not check records between nodes, since one that is already stored must still replicate; a reader's error now names its key.

**Rejected.** Trusting the write if the digest is not in memory. A restart between the upload and the write would then skip the check.

**Cost.** An upload that is complete at a voter's restart or at a split is read once more before that voter confirms it.

**Tests.** The last two of `tests/s3/test_blob_access.py`.
