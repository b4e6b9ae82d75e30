# What the gateway accepts

## Unknown input

S3 selects operations and features by query parameters and headers. A server that ignores those it does not know
treats `PUT ?tagging` as an overwrite, and stores an object unencrypted when the client asked for encryption. A list of
known unsupported names would be out of date with the next SDK. So each operation lists what it understands, and
anything else is NotImplemented. GetObject is the exception for parameters, since players and caches add their own.

Three requests outside the plan are answered, with true answers: GetObjectTagging (`aws s3 cp` sends it before a large
copy), GetBucketVersioning and GetObjectAttributes.

pugixml parses request XML, but not its references: it would end a key at `&#0;`, so that a delete named another key.

## ceph/s3-tests

The first selection rule matched the word "Tagging" in a shared function, and so left out 13 multipart tests. I corrected
it before the first run.

| Run | Passed of 261 | Change |
|---|---|---|
| With `awscrt` installed | 247 | Five failures were exceptions inside its signer. The suite does not require it |
| Without it | 252 | Also `x-amz-delete-marker: false` on NoSuchKey |
| Without it | 253 | A negative `X-Amz-Expires` counts as expired (403) rather than malformed (400) |

Accepting `x-amz-acl: public-read` and doing nothing would let several presigned URL tests past their setup. That would
tell a client that an object is public when it is not, so they stay unselected, and docs/s3.md counts them.

## Fuzzing

The request, aws-chunked and XML targets each ran for 60 s under the address and undefined-behavior sanitizers
(610,000 to 720,000 inputs) and found nothing.
