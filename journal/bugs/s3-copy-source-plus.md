# A copy read `a+b` where its caller meant `a b`

The Go SDK leaves the encoding of `CopySource` to the caller, and `url.QueryEscape` writes a space as `+`. The gateway
decoded the header as a path, where `+` is a plus sign. The copy got `NoSuchKey`, or silently copied another object.

The API reference says only that the value "must be URL-encoded". Nothing here was run against AWS. Four sources that
were agree that S3 decodes `+` in this header as a space:

| Source | Evidence |
|---|---|
| [aws-doc-sdk-examples, pull request 4781](https://github.com/awsdocs/aws-doc-sdk-examples/pull/4781) | AWS merged a change of its own Go examples from `PathEscape` to `QueryEscape`, because "the `+` is treated as a space" |
| [aws-sdk-js, issue 1821](https://github.com/aws/aws-sdk-js/issues/1821) | A source with an unescaped `+` gets `NoSuchKey` although that key exists; `%2B` works |
| LocalStack's `test_copy_object_special_character_plus_for_space` | Marked as validated against AWS: `BUCKET%2Ftest+key.txt` copies `test key.txt` |
| Terraform's AWS provider, `aws_s3_object_copy` | Encodes every source with `url.QueryEscape` |

| Option | Result |
|---|---|
| Keep `+` literal | Wrong for every caller that follows AWS's example |
| Refuse an unescaped `+` | No wrong answer, but those callers fail on each key with a space |
| Try both keys | The meaning of a request would depend on the bucket's contents |
| Decode it as a space (chosen) | What S3 does. A caller that sends an unescaped plus sign fails on AWS too |

In a request's path, `+` stays a plus sign, as RFC 3986 has it. Reports say that S3 reads a space there too, but SDKs
build the path themselves and send `%20` and `%2B`, so only hand-written URLs differ.
