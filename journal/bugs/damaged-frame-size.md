# One flipped bit in a frame's size silenced a connection

**Found by** an independent model tester of crashes, the transport, keys and limits. After the flip, every put through that connection timed out, while `status` said clean.

**Cause.** The CRC32C covers only the body. A larger size made the receiver take all later frames for that body, up to 64 MiB, while TCP kept acknowledging them.

**Fix.** Four unused bits of the size field hold the rest of it modulo 13, plus 1. That detects every single flipped bit. It also detects two opposite flips 16 bits apart, which are the ones that TCP's checksum misses, and which
folding with XOR would have missed too. Of arbitrary damage to the field, 1 case in 8 passes this check, and most of those exceed the size limit. Release 0244dab would refuse such a header, so frames that wait for a handshake
get theirs only once the features are known.

**Rejected.** A timeout for an unfinished frame cannot tell a slow link from a wrong size, since bytes keep arriving in both cases.

**Cost.** A message that waits for a handshake is copied once.

**Test.** `FrameReaderTest.NeverWaitsForMoreInputAfterOneBitOfTheSizeWasFlipped`. The finder's script expected one connection between two nodes, and there are now two. With the flip aimed at the busier one, all puts succeed.
