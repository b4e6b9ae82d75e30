# The run time of a command

## Problem

`kaskade get` of 4 KiB took 14 to 19 ms, and the same read 0.3 ms in the library. `kaskade --version` took 13 of those, so the
request was not the cause.

## Start of the process

The same objects linked in four ways; medians of 100 runs of `--version` on an idle 8-core VM, where `/bin/true` takes 2.2 ms:

| Link | ms |
|---|---|
| As released | 13.0 |
| Not position-independent | 10.9 |
| And OpenSSL static | 6.9 |
| And libstdc++, Nettle and pugixml static too | 6.7 |

OpenSSL is the largest part, and only the gateway needs it. A static copy would get no security updates, so the gateway became a
program of its own, like the node, and base64 moved to Nettle. The last row gains nothing, because spdlog, fmt and prometheus-cpp
load the shared libstdc++ anyway, and Debian has no static builds of them. A static program for the object commands alone would
save about 4 ms more. It was not built.

## The map

A client asked all monitors for the map, so it received three snapshots and decoded at least two. It now asks one, and the others
after 20 ms or its failure.

## Result

Medians in ms, release before current, on the same VM with 12 nodes. In the second run a background load kept the cores awake.

| Command | Groups | Idle VM | Busy VM |
|---|---|---|---|
| `--version` | | 12.4, 8.1 | 6.4, 3.9 |
| `get` of 4 KiB | 256 | 16.7, 12.2 | 9.5, 6.8 |
| `get` of 4 KiB | 20,000 | 54.9, 32.1 | 33.3, 16.5 |
| `get` of 64 MiB into a file | 256 | 104, 121 | 147, 94 |

`get` of 64 MiB was not changed. Into `/dev/null` it takes 30 and 47 ms, as in the library, and `cp` of the same file takes 80 and
50 ms: the rest is the kernel allocating the file's pages. What remains for a large cluster is the whole map, where one row
would do; that needs a new request type.
