# A failed start voids the proofs of an intact disk

A model developer asked whether that can lose data. A start raises the boot count as soon as it has loaded the checkpoint. If it then fails, for example on its address, or is stopped before it has registered,
the next start finds a stop record and a proof file of the wrong boot.

**Result, by reading.** It cannot. The node is then untrusted until it has caught up, as after a power cut. Its groups wait only if another voter is absent as well.

| Option | Why not |
|---|---|
| A start that acknowledged nothing renews the proof | A disk that went back to an earlier stop is detected by its boot count. Failed starts would raise that past the one that the monitors saw, and keep the old proof valid. |
| Raise the boot count at the end of the start | A start journals its repairs. Those of a failed one could lift a rolled-back store to the sequence in the proof file. |
