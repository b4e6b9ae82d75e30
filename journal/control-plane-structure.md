# Repeated rules in the control plane

A reading of the monitor, the failure detector, the node and their drivers found rules that were written more than once in different words, and classes with
several jobs. After the changes, the simulator's traces of seeds 1 to 1,500 were byte for byte those of 1e8a494. Speed was not measured.

| Finding | Decision |
|---|---|
| The arbiter recorded messages, sent probes and scheduled verdicts | `EvidenceCollector` and `SuspectProber` take the first two. |
| Three counts for a mass failure, and two for a failed rack | `monitor/mass_failure.cc`. The two rack rules differed: a node that is up but not `in` permits stand-ins in its rack, but not the move after 15 minutes. That difference is kept. |
| The rule for a new generation, in boots and in rebuilds | `NeedsNewGeneration`. A rebuild names the generation that the boot will have, so they must agree. |
| A worker thread in the monitor, and a pool in the store | One `WorkerPool`. The etcd threads have no idle timeout, so only their first call starts a thread. |
| Nodes and monitors both retain deltas | Kept apart. A node applies rows as it drops a delta; a monitor needs times, and compares sizes with a snapshot's. |
| The metrics endpoint matches its one request line by hand | Kept. Boost.Beast, which the gateway uses, would add a parser to every node to replace two comparisons. |
