# Segments could be larger than the reserve

**Found by** an independent model tester of the store, by reading; it was not reproduced. A store of 4 to 8 GB on a large shared file system had segments of 128 MiB and a reserve of about 100 MB.

**Cause.** The segment size followed the file system's capacity, and the reserve the used bytes.

**Fix.** A new segment is at most a quarter of the reserve. No test covers this, since it needs gigabytes.
