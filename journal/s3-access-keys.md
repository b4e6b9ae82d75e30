# Keys limited to buckets and prefixes

In a trial as a video service, the key of an analytics job deleted a clip in another bucket: every key reached every
bucket. A removed key also worked until the gateway was restarted.

## Where the limits live

| Option | Result |
|---|---|
| IAM-style JSON policies for users | Conditions, denials and wildcards are a language to get right, for a need that is "this bucket, this prefix" |
| Keys and scopes in the cluster | No file to copy. But every request then depends on a read or a cache, and secrets become readable with the native client key |
| Further fields on the key's line in `s3.keys` (chosen) | No cluster read. Old lines keep their meaning, and release 0.2.0 refuses a line with scopes, so it cannot widen one |

## Where they are checked

Each row of the table of operations names what a key must cover, and `AuthorizeRequest` checks it before the handler
and before any read of the object, so a denial does not reveal whether a bucket or an object exists. The field is positional: a new
operation does not compile without it. The source of a copy is checked whenever the header is there, whatever the
operation. Only two handlers know of keys, because their names are not in the request's header: DeleteObjects and ListBuckets.

A listing whose `prefix` is wider than the key's is denied, as with AWS's `s3:prefix` condition. Filtering would let a client browse from the root, but a sync
tool would take the filtered page for the bucket, and skipping the hidden keys has no bound.

An upload ID is no capability: the upload's record holds its bucket and key, and the request must name the same.

## Reloading

A lock or an atomic `shared_ptr` around one table would put a shared cache line into every request. Each thread has its
own table, and SIGHUP replaces them by a posted task, so a request pays nothing. The cache of derived signing keys is
cleared with it; otherwise a replaced secret would work for the rest of the day.

At start, a file without keys is an error. On SIGHUP it is accepted, since refusing it would keep the last key valid after
its removal.

`--bucket` is not bound to a vector, because CLI11 converts the argument `{}` to an empty one. A template that was left
unexpanded would have created a key for all buckets.

## An independent test

`test_access_by_raw_requests.py` was written apart from the checks, and found no way past them. A key for one prefix tried:

| Area | Attempts |
|---|---|
| Names | `%2F`, double encoding, dot segments, backslashes, zero bytes, a leading slash, another case, and virtual hosts |
| Copies and part copies | The source in a header, in the query, in both, with a version, and in another bucket |
| Listings | 150 combinations of listing, marker and delimiter; a repeated or capitalized `prefix` |
| Uploads and batches | The IDs of other keys and buckets on all five operations; 207 keys in one delete; two keys in one element |
| Presigned URLs and forms | Another key, host or copy source; file names with directories; use after the key's revocation |
| Reloads | A BOM, CRLF and CR; UTF-16, a wrapped line, a trailing comment, a repeated key, and a missing file |
| Access log | Quotes, line breaks, escape sequences and invalid UTF-8 in each field that a client controls |

Two traps remain by design. A space in a hand-written prefix starts a further scope, so `clips/my videos` also reaches the bucket `videos`; `gateway-key` encodes it. And a key for a whole bucket
can remove its policy and CORS rules by deleting the bucket once it is empty.
