# A put timed out on a slow link although its bytes moved

**Found by** the gate: `test_transfer_goes_on_while_its_bytes_move[put]` failed now and then, also on 34df209. We had blamed the machine's load. With 20 copies on 4 cores it failed in 6 of 140 runs,
and the traces showed no starved process. The link of 1.5 Mbit/s had a queue of up to 1.3 MB, so its round trip was 3 to 7 s, and the put's timeout is 5 s.

| Error | Cause | Fix | Failed runs with it |
|---|---|---|---|
| "write in group 0: timeout" | The write waits behind repeated chunks while those move. No connection got an acknowledgement for 1.6 s, so the client took the link for drained, for good. | A connection is silent only after its round trip, as the kernel measures it. | 7 of 320, all with the second error |
| "upload: timeout" | A chunk took 9 s or more for all holders. The first reply then made the others laggards at once, as their timeout of 7.6 s ran from their previous chunk. The client ignored their replies, and sent the chunk again to one of them. That copy had no lease, so its bytes did not postpone the timeout. | The timeout of the last spare runs from the upload's latest progress. | 0 of 240 |

`FanOutTest.AwaitsTheLastSpareAfterAChunkThatWasSlowForBothHolders` fails without the second fix. The first has only the case above.

**Still so.** The client changes its first hop on such a link without need, and thus sends 2 to 3 times the object ([the open bug](repeated-chunks-on-slow-links.md)). A chunk for a holder that joins later still does not postpone the timeout.
