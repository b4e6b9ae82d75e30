# A large put waited for its only holder, and a long copy outlasted its write

**Found by** an independent model tester of the core. Without monitors, two voters heard no other node for 2 s, and then the third. Some large puts ended with code 5 at their timeout, although the client had their bytes.
Earlier model testers had found that a put fails if new voters [copy its blob](put-fails-while-voters-copy.md) for minutes, on links of 3 Mbit/s, or twice because they restart.

**Cause.** The upload ended once one node had the blob, even a former voter, and dropped its bytes. The write took its timestamp, and left the copy to the nodes. So the copy ran inside the timeouts of a write and the 2 minutes of rule D, and had no source if that node failed.

**Fix.** `UploadOperation` copies the blob until two current voters hold it, and only then starts the write.

- It no longer drops a voter that it needs while that answers pings.
- It starts the write earlier only if no further voter answers, or after half its timeout without progress, since other nodes may reach a voter that the client does not.
- If the other voters are full, it gives code 6 after 4 s without a write. Such a write used to wait for its timeout, as an independent model tester of the core found.
- It outlives the start of the write, and copies whenever fewer than two current voters hold the blob. So no refusal has to return to an earlier phase, and an uncertain write keeps its timestamp.
- A put from memory sends its own bytes for that. A streamed one has holders forward them, from different holders where it can.
- A step of a copy starts at 64 KiB, and doubles while it takes under 0.8 s. Its timeout includes twice the previous step's time.

`WriteOperation::QueryBlobCopies` and its table of staged sizes are gone. `ExtendDeadlineBehindChunks` and `IsBeingServed` stay: they concern the write's own wait on a slow link. The nodes' copy stays for clients of 0.3.0, and for a holder that the primary cannot reach.

**A second cause.** With that alone the finder's script still failed in 3 of 8 runs. The primary never asked a voter again whose copy had failed, and waited 30 s for a silent second holder. It now asks again while any voter has confirmed the blob
(`BlobWriteTest.FailedCopyIsRepeatedWhileTheSecondHolderIsSilent`). That costs a request every 40 ms meanwhile.

**Failed attempt.** Sources by the candidate's index collided whenever the holders were reordered, and one copy fell far behind the others. With two sources for three copies, one then kept a source to itself, so the leading copy now waits for the second.

**Cost.** A put from memory whose client reaches only one voter starts its write up to 0.8 s later. A streamed put keeps its last chunk until its write ends. The copy has one step in flight, and reaches about 55% of a link of 30 Mbit/s. [blob-leases.md](../blob-leases.md#cost) has the times of plain puts.

**Tests.** In `UploadTest`: `PutStagesItsBytesAgainIfItsOnlyHolderFailsDuringTheWrite`, `WriteWaitsForASecondVoterThatAnswersPings` and `WriteStartsOnceTwoNewVotersHoldTheBlob`.
In `tests/cluster`: `test_put_with_long_copy.py`, `test_put_after_drain_on_slow_links.py` and `test_put_after_drain_with_restarted_copy.py`.
