# One cut link between two nodes stalled large puts

**Found by** an independent model tester of recorded histories. While two nodes could not reach each other, about 1% of the puts of 300 KB took 1 to 3 s. Small puts never waited.

**Cause.** The client writes once two voters hold the blob. If one of them is behind the primary's cut link, the primary must copy the blob. It asked the first holder, also the silent one, and turned to the other after 2 s.
The order of the holders puts those first that have confirmed, but a confirmation can come after the copy has started.

**Fix.** `BlobFetcher` reads one byte from each other source once a request is 40 ms old, and again at doubling intervals. It turns to a source that answers if no byte of the first has arrived since that probe was sent.
So a slow link or a long round trip causes no second request. Each source is left at most once for each chunk, so slow disks cannot make it alternate. The urgent pulls of rule A do the same.
The 40 ms are the existing suspicion delay. They stand for what no map shows: which links work.

**Cost.** Up to two reads of one byte for each doubling of a late request's age, and one repeated chunk if a source's disk takes over 40 ms. A put without a copy is unchanged.

**Tests.** `BlobWriteTest.CopyLeavesAHolderBehindACutLink`, and `tests/cluster/test_large_puts_beside_cut_link.py`.
