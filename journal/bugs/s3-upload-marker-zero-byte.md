# ListMultipartUploads omitted keys with a zero byte

**Found by** model testing of the S3 gateway. The key marker K skipped the keys that start with K and a zero byte.

**Cause.** A zero byte also separates the key from the upload ID in the index, so such keys sorted among the uploads of K.

**Fix.** The index encodes a key's first zero byte as `00 FE`, and increments each later byte. That keeps order and prefixes. Escaping every
zero byte could exceed the native key limit, and filtering after the listing would leave the order wrong.

**Cost.** Only entries of keys with a zero byte change. The next sweep rewrites old ones; a listing at that moment may show one twice. A
gateway of 0244dab cannot page or filter by the part of such a key after its zero byte.

**Test.** `tests/s3/test_upload_listing_markers.py`. The encoding was later [replaced](s3-mixed-upload-index.md).
