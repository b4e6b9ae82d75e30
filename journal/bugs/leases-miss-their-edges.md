# Three regressions of the blob leases

**Found by** an independent model tester of those fixes.

| Symptom | Cause | Fix |
|---|---|---|
| Beside 1,024 open downloads in a group, a slow get of a replaced object ended with code 10 | A lease beyond the limit was dropped, and had replaced the keep-alive | Each renewal counts as a read, also beyond the limit |
| `safe-to-destroy` refused a node for 10 minutes without any transfer | The client sent no end to a node that was marked down | It sends the end anyway |
| A crashed node kept the staged bytes of an ended client | The end of a loaded lease deleted nothing | An upload's lease that expires deletes its incomplete blob |

The tester also read that an upload's pointer to its write could dangle after a refused batch. The upload now shares it. None of these has a measurable cost.

**Tests.** `BlobLeasesTest.DownloadBeyondTheLimitStillKeepsTheCopy` and `ExpiryDeletesTheIncompleteBlob`. The tester's reproduction showed the second fix on real processes.
