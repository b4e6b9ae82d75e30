# The manual's nginx kept replaced headers, cut replaced clips, and stopped for all users

**Found by** three independent model testers: of assumptions about other programs, of the guards, and one that deployed as a new user.

| Symptom | Cause | Fix |
|---|---|---|
| A replaced `Content-Type` or a revoked CORS rule was served without limit | After a 304 nginx keeps the stored headers, and an ETag covers only the bytes | No revalidation |
| Each download of a replaced clip ended after 1 MiB | nginx caches slices one by one, and aborts at one with another ETag | Whole objects. A seek past 16 MiB in a clip that is not cached goes to a gateway. |
| Two responses with over 4 KiB of headers gave everybody 502 for 10 s | The default buffer, and each such error disabled a gateway | Buffers of 32 KiB |
| One unavailable group gave 502 for 40% of all keys | Each 503 disabled a gateway | Each gateway is also a backup that is never disabled |
| Viewers waited 60 s after a gateway lost power | Idle connections bypass the connect timeout | A read timeout of 5 s for viewers, and no idle connections for the API |

**Rejected.** An ETag that covers the headers: clients compare it with the MD5 of the bytes. `max_fails=0` alone: every second request would then wait 2 s for a dead machine until somebody edits the file.

**Cost.** An expired object is fetched again whole. The first seek in a clip waits for up to 16 MiB. Each API request opens a connection to its gateway, and one that is in flight when its gateway loses power still waits 60 s. A viewer of an unavailable group gets 504 after 20 s.

**Tests.** `tests/s3/test_nginx.py`, which reads the manual.
