# Form uploads and CORS

A browser could not upload: preflights got 403, and forms `NotImplemented`.

## A form becomes a put

A form has its signature, key and headers in the body. A handler that parsed them would need its own copy of the checks of keys, headers and
checksums. `FormUpload` instead builds the request of a put from the fields, before authorization. That request passes the same
table and the same `AuthorizeRequest`. Field values can hold line breaks, which headers cannot, so each is validated on the way.

The fields are read before anyone is authenticated. Reserving memory for them would let unsigned connections starve
real uploads, and an ordinary body read takes a 256 KiB buffer. So they are read through the header's 8 KiB buffer, within the header's timeout, up to 20 KiB.

At first that text was outside the memory budget, and so was the reader's copy of each 256 KiB read of the file: by the code, up to 0.5 MiB for each connection. Now the reader copies 8 KiB
at a time into one buffer of 28 KiB, and the connection reserves 96 KiB for that and the fields, as it does for a large header. The request's own reservation cannot serve, since
a request holds nothing while it waits for its upload's memory. Unsigned forms can fill only the connections' share, as idle connections can.
On a loaded machine, a form with 128 MiB then cost the gateway 360 to 390 ms of CPU in 3 runs, and a put 330 ms.

The size of the file is unknown, which would reserve 7.25 MiB for a thumbnail. The form's `Content-Length` serves as an upper bound.
`content-length-range` is enforced as the bytes arrive, and the end of the file is reported only after the form's last boundary.

Beast has no multipart parser, and the MIME libraries in Debian (GMime, VMime) pull from a blocking stream. The reader is 100 lines, on Beast's parser of header parameters.

Requests need Signature V4, but a form may have V2. It is one HMAC of the policy, with nothing to canonicalize, and it is what boto3
produces by default. A signature of a request cannot pass for that of a policy, because the text that it signs is not Base64.

## CORS

The rules share the policy's storage and cache (`s3-public-reads.md`). If they cannot be read, a preflight fails, and any other request runs and gets no CORS headers.

S3 sends `Vary: Origin` only to requests with an `Origin`, so a cache can give a page the response to a plain `<video>`, which the browser then blocks. Sending it always
would change caching for every existing user. The gateway sends it if the bucket has rules and the request is unsigned or has an `Origin`.
