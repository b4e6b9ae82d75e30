# The fence of `trust-disks` ended before its release

**Found by** a run of the gate on a loaded machine, in `test_trust_disks_succeeds_while_the_monitors_commit[100]`.

**Symptom.** After 30 s: `0 groups released: group 0 has changed since it was inspected`.

**Cause.** A fenced voter asks for a new term after 3 s, in case the command has died. Between the fence and its commit the command needs two rounds of the monitor's probe of etcd, each of which may first wait for an
earlier round. At a delay of 100 ms that is 2 to 3.5 s. Each repetition had the same 3 s, so beyond that delay no attempt could succeed. With monitors whose syncs take 2 s, the log showed the epoch of the new terms
2 s before the refused request.

**Fix.** A fence on a log that has not grown since the previous fence lasts twice as long, up to 24 s. Safety does not depend on this time: only a newer row ends a fence.
A longer first timeout would delay the groups after every interrupted command.

**Cost.** After repeated interrupted commands, groups that did not serve anyway wait up to 24 s for their next term, unless another change of their row comes first.

**Test.** `FenceTest.RepetitionAfterATimeoutLastsTwiceAsLong`.

The search for a reproduction showed that `cluster start` gave each health query 3 s, and so never succeeded at a delay of 130 ms. Its timeouts now grow with the injected delay.
