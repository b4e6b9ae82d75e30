# A completion succeeded for another key with the same hash

**Found by** an independent model tester of buckets, who computed keys with one XXH3.

**Symptom.** CompleteMultipartUpload with the ID and the ETags of another key's completed upload gave 200, and a get gave 404.

**Cause.** The key of the result record has the upload's ID and the object's hash, but not its name.

**Fix.** The result holds the object's native key, and counts only for that key. A result of release 0.3.0 lacks it, and is judged as before: nothing that is stored names its key once the object is replaced.

**Other uses of hashes in the gateway.** The record of an open upload has the key in its name, and every write of parts requires it. The payload cache compares keys. The collection of garbage takes a retained value with the object's hash
for that object's, which only delays it. Fences, shards and popularity need no identity. A rule's key hashes its random revision.

**Cost.** The size of the native key in each result.

**Test.** `test_keys_with_equal_hash.py`, which fails without the fix.
