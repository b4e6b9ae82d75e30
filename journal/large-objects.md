# Large objects: the client streams to the voters

## The problem

A 64 MB clip must not delay the thumbnails of its group, must be on two disks before it is acknowledged, and must not restart
from byte 0 when its primary dies.

## Options

1. **Through the log.** Every later entry waits behind it. Rejected at once.
2. **Client to primary, primary to replicas.** The client sends each byte once. After a failover it must learn how much the new
   primary has staged, and still hold the bytes after that offset, so it needs a replay buffer or a source that it can rewind. The
   primary needs forwarding state with flow control for each upload, and that state dies with the term.
3. **Client to each voter.** Staging has nothing to do with terms: a blob ID names immutable bytes. A dead voter is dropped from the
   upload and nothing is sent again. The number of transfers in the cluster is the same 3, and no node forwards. The cost is that the
   client's link carries each byte 3 times.

We chose 3, by reasoning; option 2 was not built. For a gateway on a saturated link, 2 would be better by up to a factor of 3 in
upload rate, and the protocol allows it without change: a client may stage on one voter only, and the primary has the others copy it.
The voters now forward the chunks, without state: [upload-forwarding.md](upload-forwarding.md).

## What the primary still has to do

It cannot trust the client's list of holders, because the voters may have changed and a blob may have been released. It asks the
voters, which costs a large write one round trip, and appends the entry when a pair has confirmed. The first version of the plan
asked all voters at once. The slowest voter's stream is usually still running then, and it would have started a second copy of the
same blob from a peer. So the first round asks only those that the client has finished.

Releasing an abandoned blob is a race with a late write of it. A member may not decide alone, so the release is a log entry. The
remaining hole was a member that has not yet applied a release which the primary has already forgotten: it would confirm the blob and
delete it later. The primary's question therefore carries the index through which it may have forgotten results, and a member behind
that index does not answer.

## A lost blob with an unknown outcome

One round of the campaign on real processes (seed 11006) ended with a failed put. An attempt had been interrupted, so it might have been applied, and
then no voter could supply the blob. The client could neither start again under a new ID nor say "not applied". It now asks the primary to commit a refusal
under the request's ID and timestamp. Either an earlier attempt is in the log and its result comes back, or none ever will be, and the upload starts again.

With that, simulator seed 26795 restarted one upload for ever: its last step waited in the client's admission queue for longer than that seed's blob expiry.
That step now bypasses the queue, since the expensive part is already done.
