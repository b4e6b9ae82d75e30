# Valid requests exhausted a gateway's memory

**Found by** independent model testers of the guards and of the limits.

**Symptom.** With 1 GiB of address space, 600 DeleteObjects or 800 completions of 100 bytes ended the gateway, and 300 CreateBucket failed other requests.

**Cause.** Handlers read first and reserved later, or never. A reservation that grows is released during its wait, so a waiting DeleteObjects kept its body, and admitted the next one.

**Fix.** `EstimateRequestMemory` bounds each operation before its handler starts, from the stated size of its body. The audit of all handlers found these:

| Request | Memory outside the budget | Now |
|---|---|---|
| DeleteObjects | The parsed body during the second wait | One reservation |
| CompleteMultipartUpload | The records of all stored parts | It lists only from the requested numbers on, in pages no larger than the request |
| AbortMultipartUpload | The same | Pages of 128 |
| CreateBucket, DeleteBucket | Several copies of the index for each request and replica | One update of a replica runs on a thread, and the next takes all waiting changes |
| ListBuckets | The index, before and during the wait | It reserves 2 MiB first. If that is too little, it drops the names, waits and reads again |
| Lifecycle, CORS and policy | Nine copies of the document | Reserved by the largest document. The read of an unavailable replica no longer keeps the text |
| GetObjectAttributes, `partNumber` | The manifest | Reserved in `LoadParts` |
| A cached multipart object | The manifest, during the wait after a miss | With over 128 parts it reserves as an uncached one does |
| Any error | A quotation of the body, up to 50 MB | Cut after 2 KiB |

A second reservation that is held during the wait for the first was rejected for XML bodies: their size bounds what they need, and a further class is a further queue.

**Cost.** A DeleteObjects with long keys reserves for more keys than it has. With a budget under 384 MiB, requests for lifecycle rules run one at a time. A completion of over about 100 parts waits among the large requests.
Two more classes add 1/16 to the budget. The gateway's CPU time for a get of 4 KiB was 64 to 69 µs before, and 59 to 65 µs after.

**What remains.** A listing reserves 4 MiB. Pages of the longest keys, all of escaped characters, with the largest metadata, took 4.5 times that: 191 MiB at a budget of 320 MiB, which is still within the limit of three budgets.
Each thread caches the policies and CORS rules of up to 2,048 buckets outside the budget.

**Tests.** `tests/s3/test_request_memory.py`.

**A regression.** An independent model tester of this fix found that two PutBucketLifecycle requests with late bodies made ListBuckets give 503 after 50 s, at a budget of 192 MiB. Each held 6 MiB of the class that ListBuckets shares.
A put of lifecycle or CORS rules reads no stored text, so it now reserves by the size of its own body, among the small or the larger requests. One of over about 8 KiB can therefore wait behind uploads.
Moving ListBuckets to the class of ListParts was rejected, since it can wait for an unavailable group. `tests/s3/test_late_document_bodies.py` has the test.
