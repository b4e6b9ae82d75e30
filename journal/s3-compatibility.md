# What the gateway accepts

## Unknown input

S3 selects operations and features by query parameters and headers. A server that ignores those it does not know
treats `PUT ?tagging` as an overwrite, and stores an object unencrypted when the client asked for encryption. A list of
known unsupported names would be out of date with the next SDK. So each operation lists what it understands, and
anything else is NotImplemented.

That rule had gaps, each of which gave a wrong answer. GetObject ignored every parameter outside a short list, so an
unknown subresource returned the object. The checksum headers were common to all operations, so a copy accepted a wrong
one. Conditional headers were checked on writes only, and names were checked but not values or repetitions. Now each
operation lists its checksums and conditions, and says whether it reads a body. I compared the table with the 116
operations in the model of botocore 1.43; that added 6 parameter names to those that GetObject refuses.

| Parameters of GetObject | Result |
|---|---|
| Ignore all unknown ones, as AWS does | AWS knows all of its subresources, and a gateway does not |
| Refuse all unknown ones | Breaks `?v=2` and `?utm_source=a` |
| Refuse the API's names, and any word without a value or a digit (chosen) | Every subresource selector in the model is such a word, or a listed name. A future parameter with a value is still ignored |

A checksum value on a copy is refused rather than verified: the API has no such header, so no SDK sends one.
`aws-chunked` with `UNSIGNED-PAYLOAD` is refused, as AWS does. With a SHA-256 payload hash it is refused too, unless the
body is empty: the gateway removes that coding from the stored headers, so nothing would mark stored framing.

Three requests outside the plan are answered, with true answers: GetObjectTagging (`aws s3 cp` sends it before a large
copy), GetBucketVersioning and GetObjectAttributes.

pugixml parses request XML, but not its references: it would end a key at `&#0;`, so that a delete named another key.

## Headers that ask for nothing

s3fs sends `x-amz-metadata-directive: REPLACE` on a put, so `cp -p` into a mount failed. Ignoring every header that the operation does not list would
bring back the wrong answers above. Two classes are ignored. A selector, such as a directive or `x-amz-max-parts`, asks nothing of an
operation that lacks the choice. Attributes of a new object ask nothing of a read or a delete. On a part or a completion those are
still refused, since the client expects them to be stored.

## A Host of an unknown domain

`PUT /photos/a` with `Host: clips.store.example.com` is either key `photos/a` in `clips`, or key `a` in `photos`.
Without `--domain` the gateway took the second.

| Option | Result |
|---|---|
| Refuse if a prefix of the Host is an existing bucket | No upgrade step. But it costs a read for each request, a mistyped bucket still lands elsewhere, and creating the bucket `store` would stop every client of `store.example.com` |
| Refuse every Host that may contain a bucket (chosen) | Stateless and complete. Path-style clients of a dotted name need `--domain`, which earlier gateways accept too |

`s3.example.com` is exempt: it could only be the bucket `s3.example` at the endpoint `com`.

## Valid requests that were refused

Running the JavaScript SDK 3.1203 showed that its presigned PutObject and UploadPart got BadDigest: it signs the CRC32 of
the body that it does not have yet. The gateway drops exactly that value from a query, and verifies any other. By reading,
`x-amz-cf-id` was in the table, but the signature check refused it as unsigned. rclone 1.73 needed no change.

## ceph/s3-tests

The first selection rule matched the word "Tagging" in a shared function, and so left out 13 multipart tests. I corrected
it before the first run.

| Run | Passed of 261 | Change |
|---|---|---|
| With `awscrt` installed | 247 | Five failures were exceptions inside its signer. The suite does not require it |
| Without it | 252 | Also `x-amz-delete-marker: false` on NoSuchKey |
| Without it | 253 | A negative `X-Amz-Expires` counts as expired (403) rather than malformed (400) |
| Without it | 252 | ListObjects encodes `Prefix`. Leaving it as it was suited boto3, which does not decode it, but a client that does listed 2 of 5 keys. Exempting only the line feed of the failing test would fit the test and not AWS |

Accepting `x-amz-acl: public-read` and doing nothing would let several presigned URL tests past their setup. That would
tell a client that an object is public when it is not, so they stay unselected, and docs/s3.md counts them.

With forms and CORS the selection has 290 tests, and a run with Debian's boto3 1.26 passed 260, below the target of 90%. None of the difference was the gateway's:

| Client | Passed of 290 |
|---|---|
| boto3 1.26 with `awscrt` | 260 |
| The same with `BOTO_DISABLE_CRT`, which the runner now sets | 265; 15 of the others name parameters that this boto3 lacks |
| boto3 1.45 | 280; the others are the 10 of docs/s3.md |

I listed the actions and clauses of every test that puts a bucket policy, to select those of public reads. Only `test_bucket_policy_upload_part_copy` stays within the supported
language, and it needs a second account. Even `test_set_get_del_bucket_policy` grants `s3:ListBucket`, which a gateway refuses since it does not enforce it.

## Fuzzing

The request, aws-chunked and XML targets each ran for 60 s under the address and undefined-behavior sanitizers
(610,000 to 720,000 inputs) and found nothing.
