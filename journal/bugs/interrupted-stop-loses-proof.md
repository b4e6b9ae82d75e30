# A kill during a graceful stop left no proof

**Found by** an independent model tester of the core. A node with a hung sync got SIGTERM and later SIGKILL. Its next start had no proof of an intact disk, so its group waited for an absent voter. SIGKILL alone left one.

**Cause.** The node removed its proof file when its event loop ended. The stop record was only queued then.

**Fix.** The node closes its connections and its journal first, and removes the file only if the stop record is durable. So the file also stays on a file system without a free block.

**Test.** `tests/promises/test_proof_after_interrupted_stop.py`.
