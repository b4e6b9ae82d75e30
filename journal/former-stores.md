# A disk that returns after a start on an empty directory

## Problem

Each change of the store ID raised the node's generation. Two nodes that started once before their disks were mounted left all 48 groups of a 3-node cluster
waiting for `declare-lost`, with three intact disks present.

## Options

| Option | Result |
|---|---|
| Refuse an empty directory without a flag | Replacing a disk would need another step, and a directory that has been used once is no longer empty |
| Give the store its old generation again | Nodes conclude from a higher generation that a member cannot return, and a map may be older than a row. Nodes of the previous release do so too. |
| Give it a new generation, and replace the old one in the rows | Chosen. Generations only rise, and only the monitor changes. |

The monitor keeps the ID, boot count and highest sequence of each former store that a row names, so the usual rollback check applies to it.
The replacement is a rule of every epoch, and not part of the boot, because a held row cannot change when the store returns (`held-groups.md`).

The simulator failed once in 6,000 seeds at first: it restored two snapshots of one disk in turn, the second no older than what the monitors had seen. That is
a rollback which they cannot detect, as for a current store, and the returned store has no proof, so it is untrusted. The fault that draws detectable rollbacks now skips it.

## What it cannot do

If two temporary stores were both promoted and then both disappear, they may hold the only copies of acknowledged writes. The group waits, and either of them can return in the same way.
