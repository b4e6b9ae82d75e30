# One cluster version

## The problem

Release 0.2.0 ran beside 0244dab by testing each peer's feature bits wherever the protocols differed. That caused 12 of its 83 known issues: each branch was a second protocol, which only mixed-release tests ran.
Release 0.3.0 adds witnesses and a stored format, and later work adds log entries and map contents, so it needed one rule.

## Decision

The map holds a version. At 1, new programs speak and store what 0.2.0 does. At 2, servers of 0.2.0 are refused. At 3, its clients are too. A feature asks `ClusterMap::HasVersion`, and nothing else.

| Question | Choice | Rejected |
|---|---|---|
| Where is it encoded? | In the last setting, which was the length of a read lease. Clients of 0.2.0 ignore that from epoch 2^48 on. Stored values are 0, 1 or a multiple of 1,000, so 2 and 3 are free. | A new field: the codec is positional, so old clients could not decode the map. The range of the epoch: it distinguishes 1 from 2 for free, but each further version would spend a range. A section of the epoch record: nodes and clients do not get those. |
| When does 2 begin? | In the epoch that names the first witnesses and jumps to wide epochs | One epoch later, certified by those witnesses. Old servers must be refused from the first epoch anyway, so refusal would have had a second criterion. The second epoch protects only against a snapshot from before the upgrade, which is outside the fault model in both designs. |
| How does a monitor know that a server is upgraded? | It has sent a `WitnessStatus`, which the first witnesses need anyway | A query of the connection's feature bits: a second source for the same fact |
| Who keeps new messages from old peers? | The transport drops all types from `kFirstUpgradedMessageType` on, also those queued before the handshake | A test at each sender. Witness messages must flow at version 1, and an old peer closes the connection on an unknown type. |
| Who refuses? | Each server's handshake, by feature bit 5. A raise also closes established connections. | Only the monitors: a client that has a map never asks them again. |
| Who lists old clients? | `finish-upgrade` asks every monitor and node once | The monitors alone: after their restart, running clients have not reconnected to them. A field in `NodeStatus`: traffic for ever, for one command. |

The handshake's refusal carries a text that 0.2.0 already shows. Its commands exit with code 7 and that text, a starting node exits with it, and a running node or monitor logs it.

## Costs and limits

- A message costs one more comparison of its type, and a multicast frame the decoding of one byte. A raise visits each connection once.
- A starting server accepts old peers until it has a map. It sends them nothing that depends on the version before then.
- A handshake does not tell a gateway from a client, so the list has only hosts and counts. It omits a program without a connection.
- A monitor that is down keeps the cluster at version 1, since it might run 0.2.0 and lead. A node that is down does not, since it cannot boot without a monitor.
- The mark of an upgrade from 0244dab shared the field, and is gone. It made gateways of 0.2.0 cooperate with those of 0244dab, which new servers refuse.

## Version 4

Fixes after 0.3.0 change formats and messages among monitors and nodes, but nothing that clients need. So version 4 refuses only monitors and nodes of 0.3.0, and needs no command.

| Question | Choice | Rejected |
|---|---|---|
| Where is it encoded? | As a mark in the upper 16 bits of the recovery limit, which only nodes and monitors read | A 4 in the last setting: 0.3.0 reads any value but 2 and 3 as version 1, so its clients would route keys wrongly and refuse a map with a split. The free bit of `serial_steps`: any bit there turns takeovers off. |
| How does a monitor know a server's release? | By feature bit 7 of its control connection | A field in `WitnessStatus`: replies embed that struct, and 0.3.0 could not decode them. |
| Does a node that is down count? | Yes, until it is out | As at version 1: a pause of a second of the last old rack would raise the version, and lock that rack out until an operator upgrades it. |

The recovery limit now ends at 2^48 bytes a second.

## Checks

`tests/cluster/test_upgrade.py` passes through all three versions under load from both releases, with a killed node of each release, and with no failed request. It was also the first run of the jump to wide epochs in a serving cluster.
