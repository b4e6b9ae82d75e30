# Losses and wrong answers in the core that were only reasoned

A model developer went through the limits that earlier entries had found by reading. None of the cases below was run.

| Case | Verdict |
|---|---|
| A restore of etcd and over f witnesses, or a false `rebuild-map` or `trust-disks`, serves older values | No rule can prevent it: each running process holds what it would hold had the later writes never happened. The holders' return quarantines them, [now also from a log's tail](acknowledged-write-filed-as-truncated.md). |
| `declare-lost` does not see named nodes that serve clients, but reach neither the monitor nor the command | To the command they equal destroyed nodes, and two voters need nobody else to commit. Only a lease from the monitors could stop them, and groups must serve without monitors. Their writes are quarantined on their return, and [`remove` now waits for that](destroy-approves-last-copies.md). |
| A past member is released on the strength of a scrub | A loss needs damage to all three voters' copies, each after its last verification: two after the scrub, and the new one after the checksum of its transfer. A read before the release would only shorten that time, at the cost of reading the group at each move. Not changed. |
| Rule X commits a damaged entry of its source's tail | The entry may be acknowledged, so dropping it could serve an older value. Since that was noted, the source retains the previous value, and the other survivors stay past members with their tails, from which it pulls the payload. The key is unreadable only if none has it. |
| `declare-lost` from an unfinished copy keeps part of a batch | A page never ends inside an index, so the absent record is one that a later write had replaced, and that write is destroyed. The read fails instead of answering. Not changed. |
| The divergence checks have bounds of 128 terms and 1,024 unlisted records | Open. For the copied records, a catch-up could instead require that none which its pages omit is still stored after the last one. That changes a safety rule, and was not built. |
| `declare-lost` applies a put that ended with code 6, if a member joined and left between two attempts | Open. The client would need the members of each row in between. |
