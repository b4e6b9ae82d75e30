# Answers that an operator acts on

## Problem

A monitor answered from memory, and learned that etcd was gone only when a request to it had failed. A leader that was paused
while the data moved called the 3 holders of all copies safe to destroy for up to 8.5 s. Under etcd's NOSPACE alarm reads succeed,
so `status` said clean, `ok-to-stop` approved a rack, and that rack's groups never failed over.

## Options

| Option | Result |
|---|---|
| Refuse if the last read is older than some time | Rejected. The map can change within any such time, and a pause can fall between the check and the reply. |
| A linearizable read for each query | Fixes the deposed monitor, but not NOSPACE |
| Ask etcd for its alarms | Finds only the causes that etcd names, and needs another API |
| Put a write into the read's transaction | One round trip, but a monitor could then not load or serve the map under the alarm |
| A write, then a read, both started after the request arrived | Chosen. Concurrent requests share a round, and each monitor runs one every second for its metrics. |

Every command takes this path. Changes seemed safe already, since they are compare-and-swaps, but a change that the outdated map
makes look like a repetition committed nothing and succeeded. `status` and `explain` must answer during an outage, so after 500 ms they answer
with the cause. The other requests keep waiting, so an etcd that is merely slow still gets them through.

Recognizing the alarm ended the client's 13 attempts, and with them an accidental rate limit: a monitor then failed 290 commits a second.
It now waits a second after that error.

## Confirming with the members

The map shows a failure only after its detection, and a prompt can stay open for hours. `declare-lost` now inspects the members a second time
after the confirmation. `rebuild-map` accepted statuses of up to 15 s before the command; it now needs newer ones.

## Values that cannot be decoded

A saved sequence table that could not be decoded counted as empty, which turned off the detection of rollbacks. A malformed `head` counted as an empty store,
and any error from checking the backup file counted as its absence, so that an empty backup replaced it. All three are errors now. A running monitor has merged
the table already, and continues. A node whose epoch mark cannot be decoded keeps the mark's epoch, and counts as damaged in a rebuild.

## libcurl

Nodes have been a program of their own since `process-footprint.md`, so libcurl is linked normally. That costs each `kaskade` command 29 more shared
libraries: `kaskade --version` took 20 ms instead of 9 ms (100 runs each, on a loaded machine). The node and the client library do not load it.
