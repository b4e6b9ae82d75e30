# Ending live operation beside release 0244dab

## The problem

Release 34df209 could run beside 0244dab. To do so it asked at 99 places in 48 files what release a peer runs, and 12 of
its 83 known issues needed such a mixture. Two of those lost writes. Each fix of one added a branch.

## Options

| Option | Result |
|---|---|
| Keep the branches, and fix the 12 issues | Rejected: every later change of the protocol would need a third variant. |
| Require an upgrade to 34df209 first | Rejected: data that a release has stored must open in every later one. |
| Refuse 0244dab in the handshake, and keep reading its data | Chosen. The upgrade from it is a full stop. |

One check in the handshake replaces the branches. New programs still send the four feature bits, since 34df209 reduces
its protocol for a peer without them.

## What went, and what had to stay

- `AcceptsExtensions` had two meanings: "this peer is new", and "this peer is connected". The second is needed, for
  example before a node forwards a chunk whose reply goes to the client, and is now `Network::IsConnected`.
- The wait for a read lease in peering, the gateway's upgrade mode with `.s3/upgrade`, and the simulator's old release
  are gone.
- Wrong guess: that terms below 2^48 would vanish too. A cluster of 34df209 with `takeover = false` never makes that jump,
  and its nodes send `PartnerReport`. So both are still understood.
- A bucket record in state `kUnindexed` can still be stored, so its reader stays.

## Tests of stored data

Ten cases started 0244dab to fill, crash or fork a store, which needed a build of it with RocksDB in every CI run. They
now open archives that `tests/cluster/record_testbeds.py` recorded with that program: 11 MB in all, and 1 to 9 s a case.

- etcd stores its members' addresses, so an archive of a whole local cluster cannot move to another loopback address.
  Each case runs in a network namespace of its own instead.
- The two stores with large records held 32 MB of random metadata on each node. With 64 distinct values the index still
  does not compress, since LZ4 sees one block at a time, while xz reduces the archive to under 2 MB.
- Five of the cases were too slow for CI, and ran only on request. They now run always.

One unit test had used "the peer's release is unknown" only to switch off series of pages, so that a catch-up outlasts a
voter swap. It now has ten times as many records, and counts the pages of a series.
