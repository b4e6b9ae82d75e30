# The mirror could not copy a large object whose key has a control character

**Found by** an independent model tester of the clients. The object was named and retried for ever.

**Cause.** The results of CreateMultipartUpload and CompleteMultipartUpload repeat the key, with a character reference that XML 1.0 forbids, and boto3 refuses them.

**Fix.** The mirror removes the element `Key` from these two results before boto3 parses them. A parser subclass would not do, since boto3 parses a completion's result once more to look for an error.

**Cost.** The handler uses botocore's private `_endpoint`.

**Test.** `test_large_object_with_a_control_character_in_its_key_is_copied` in `tests/s3/test_second_site_under_load.py`.
