# An upload never learned that its only holder had lost the bytes

**Found by** the simulator's seed 1002060067. A put ended as "not applied" at its timeout, although its group was clean.

**Cause.** The upload's only holder had left the group, and had deleted the staged bytes. Its reply to the next chunk would have shown that. But the client first tried to copy from it to the three new voters. Each refusal
rewound the holder, which restarted the backoff of its chunks. Three candidates fail more often than that backoff ends, so no chunk was sent again.

**Fix.** A refusal rewinds the holder only while it has chunks in flight [`client_rewinds_waiting_holder`].
