# Large puts wait for a hung disk

The promise check blocked one disk of three under 16 concurrent puts of 1 MB, and some puts waited 2 to 3 s. The first guess was the node's limit of 256 MiB of staged bytes. That limit only sets the moment.
A trace of each upload's holders showed three causes:

| Cause | Cost | Fix |
|---|---|---|
| Every upload sent its chunk to the hung node, and dropped it only after the lag timeout, although the map marked its disk as slow | 160 ms for each put | An upload skips such a voter while both others take its chunks |
| Once a ticket had queued at that node's window, all later ones did, since a queue is never overrun. The window then admitted one upload for each lag timeout. | Up to 3.6 s for each put, for 28 s in one run | The same: a queued upload drops the node before it is admitted, so the queue drains at once |
| At its limit the node refuses new chunks at once. The client counted each refusal as a sign that the node's link was moving, which extends a lag timeout up to 16 times. | 2.9 s for the puts in flight | Only an accepted chunk counts |

In three runs afterwards, on a machine with a load average of 130, the median put took about 20 ms, and the longest 0.38, 0.73 and 0.40 s. Those are the puts from before the slow mark.

**The map's mark alone was wrong.** I first rejected a mark that the client keeps by itself, since it must expire, and each expiry costs a lag timeout. The promise check then hung a second disk while the first, healed, was still marked slow.
The limit of a third left the second unmarked, so uploads skipped the healthy voter and waited for the hung one as their last spare: puts of 3 MB took 1.7 to 2.6 s at the median, against 0.2 to 0.4 s without the skip.
Now the client also remembers for 1.2 s which holder it has dropped, and that counts more than the mark. A holder is no last spare while a skipped voter can replace it. In two runs the median of that case was 30 ms, and the longest put 1.2 and 2.2 s.
With one hung disk, the longest was 0.21 and 0.22 s. The memory needs no monitor.

**Not chosen.** Letting every upload with three holders overrun the busiest node's queue would starve the uploads that need that node.

**Load shedding,** which the same check read, could refuse the download of the next part in the middle of a multipart response. Downloads are now never shed, like uploads, so neither is a GET that misses the gateway's cache; its limit on connections bounds those. That was not reproduced, and has no test.
