# Large puts wait for a hung disk

The promise check blocked one disk of three under 16 concurrent puts of 1 MB, and some puts waited 2 to 3 s. The first guess was the node's limit of 256 MiB of staged bytes. That limit only sets the moment.
A trace of each upload's holders showed three causes:

| Cause | Cost | Fix |
|---|---|---|
| Every upload sent its chunk to the hung node, and dropped it only after the lag timeout, although the map marked its disk as slow | 160 ms for each put | An upload skips such a voter while both others take its chunks |
| Once a ticket had queued at that node's window, all later ones did, since a queue is never overrun. The window then admitted one upload for each lag timeout. | Up to 3.6 s for each put, for 28 s in one run | The same: a queued upload drops the node before it is admitted, so the queue drains at once |
| At its limit the node refuses new chunks at once. The client counted each refusal as a sign that the node's link was moving, which extends a lag timeout up to 16 times. | 2.9 s for the puts in flight | Only an accepted chunk counts |

In three runs afterwards, on a machine with a load average of 130, the median put took about 20 ms, and the longest 0.38, 0.73 and 0.40 s. Those are the puts from before the slow mark.

**Not chosen.** Letting every upload with three holders overrun the busiest node's queue would starve the uploads that need that node. A mark that the client keeps by itself would also work without monitors, but it needs an expiry, and each expiry costs
a lag timeout. So while no monitor answers, or a third of the nodes are marked slow already, the first two causes remain.

**Load shedding,** which the same check read, could refuse the download of the next part in the middle of a multipart response. Downloads are now never shed, like uploads. That was not reproduced, and has no test.
