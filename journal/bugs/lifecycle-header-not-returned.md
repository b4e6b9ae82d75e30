# A header of PutBucketLifecycleConfiguration was accepted and not returned

**Found by** an independent model tester of assumptions about other systems. By its issue tracker, Terraform's AWS provider polls until it reads back `x-amz-transition-default-minimum-object-size`, and fails after 3 minutes. Terraform was not run.

**Cause.** The header concerns only transitions, so the gateway ignored it.

**Fix.** Puts and gets return it, with S3's default if the put had none. The other value is stored as an XML comment after the rules, since gateways of 0.3.0 refuse a document with an unknown element. Any third value gets `InvalidArgument`.

**Cost.** 30 bytes in a document that has the other value.

**Test.** `tests/s3/test_lifecycle_header.py`.
