# A large put ignored its timeout while two voters had failed but were up in the map

**Found by** an independent model tester of the gateway's fixes. With the monitors down and both followers paused, a native put of over 128 KiB with a timeout of 3 s
lasted until the nodes resumed. With two hung disks, it lasted while its client sent other puts to the same primary.
The tester also suspected that such a put keeps a gateway's memory. With two hung disks, an S3 put to a serving group did wait 29 s.

**Cause.** The commit of a blob extends its deadline while it may wait behind chunks on a slow link. It took every TCP acknowledgement on a voter's bulk connection for that,
also those of other puts and, since f494334, of its own size queries. The commit also counted as being served for up to a minute while voters without its blob answered those queries or the chunks of other puts.

**Fix.** A connection extends the deadline only while at least 4 KiB are unacknowledged on it. Once no voter's connection has such a moving backlog, the extension ends for good.
A voter that lacks the blob counts as serving only for 3.6 s after the commit's start or after its copy has grown.
A first attempt only ignored the replies to size queries; nodes with hung disks still answered the chunks of later puts.

**Cost.** One more system call for each sample of a link. A backlog that forms after the link has drained no longer extends a commit's deadline.
Other uploads that keep a voter's connection backlogged without a gap still do, until one node has sent 64 to 128 replies.
If memory is scarce, a commit with a single holder can lose it while a chunk of the copy takes over 3.6 s.

**Test.** `tests/cluster/test_put_timeout_without_quorum.py`, `tests/s3/test_uploads_beside_hung_disks.py`, and `BlobCommitTest` in `src/client/cancellation_test.cc`.
