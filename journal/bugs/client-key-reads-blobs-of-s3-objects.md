# The client key read private S3 objects by the IDs of their blobs

**Found by** an independent model tester of the guards, with a client that speaks the wire protocol.

**How it showed.** After a node's pause, the feed of the client key had the tombstone of a released blob, whose key spells out its ID. The other blobs of that gateway thread differ only in a small sequence number. 5 of 5 private objects were read.

**Cause.** A blob's ID was its only protection, and a node served any blob by its ID, whatever key the request named. The same trust let a client write a record of its own for a blob that another record used, and so read it or have it deleted.
It could also stage bytes under a gateway's next ID.

**Fix.** A node decides from its store, on each read of a native client:

| The blob | Is readable |
|---|---|
| A record uses it | Under that record's key, which is checked like any key |
| Its record was replaced | If that record's key is permitted. The store keeps the key with the released blob. |
| It is not written yet | Unless its sequence is 2^48 or more, from where gateways and admins number their requests |

A client cannot stage or write under such a sequence, and no voter confirms a blob that a record already uses. The feed hides the tombstones of released blobs. A former member checks a relayed read in the same way. A first version relayed only the reads of a current record, which cut the relayed download of a replaced object.

**Wrong guess.** The first plan tested the gateway bit of the blob's client ID, as [the role's design](../gateway-role.md) suggests. But a request ID has 64 random bits of its own, and half of all stored native blobs have that bit.
No client has ever reached the sequence 2^48.

**Second round.** An independent model tester of the fix read the objects of 0.3.0 again after a split, through a sibling without blob records. The store denied that such a group had any complete blob, but read the shared files. That shortcut now applies only to a group that was never forked.

**What remains.** The blobs of an earlier release's gateway have low sequences. One whose ID is known is readable before its write, until that gateway is upgraded. It is also readable for the seconds after its replacement, on a node that has restarted in them.

**Cost.** One lookup of the key for each chunk that a native client reads, which reads the index at most once. Four more bytes in each request result of a gateway, and in each record with a blob.

**Tests.** The first three of `tests/s3/test_blob_access.py`.
