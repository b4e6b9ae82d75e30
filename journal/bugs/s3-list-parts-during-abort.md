# ListParts during an abort omitted parts

**Found by** an independent model tester of the other testers' untried leads. It returned 200 with some of the acknowledged parts.

**Cause.** The abort deleted them during the listing.

**Fix.** The upload is read again afterwards: [s3-simulator.md](../s3-simulator.md).

**Test.** The planted bug `s3_parts_of_ended_upload`.
