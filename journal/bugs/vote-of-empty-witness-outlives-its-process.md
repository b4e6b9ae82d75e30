# Three intact witnesses formed no quorum after a start without their disks

**Found by** a model that ported reproductions into the test suite.

**Symptom.** After a power cut, two of three nodes started once on empty directories. With their disks back, no node booted until the monitors restarted.

**Cause.** The leader had the empty stores' votes on its prepare, which form no quorum. It never asks a witness again whose vote it has.

**Fix** (`Certifier::HandleStatus`). A new process of a witness drops that witness's vote if it came from another file, and is asked again. The rule for a quorum is unchanged: this equals the loss of the first reply.

**Cost.** One more request for each such restart.

**Test.** `tests/cluster/test_start_before_mounts.py`.
