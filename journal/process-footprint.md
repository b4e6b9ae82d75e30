# The footprint of a node process

## Problem

1,000 nodes share one machine, and each must idle in 20 MB. An idle node of a 6-node cluster had 23.4 MB resident, of which
only 1.2 MB was heap. `/proc/PID/smaps` showed the rest: 9.1 MB of the one `kaskade` program, 3.5 MB of libcrypto, and the
pages that the loader and the constructors touch in 43 shared libraries, most of them there for libcurl, which only monitors use.

## Libraries and linking

Resident memory of an idle node of a 6-node cluster, one reading each:

| Change | MB | Kept |
|---|---|---|
| Start | 23.4 | |
| libcurl loaded by `dlopen` in monitors; HMAC from Nettle instead of OpenSSL's `EVP_MAC` | 17.7 | Yes |
| That, and no PIE, with static compression libraries | 17.9 | No |
| That, and static OpenSSL | 17.5 | No: it would need a rebuild for each OpenSSL fix |
| That, and static jemalloc | 17.9 | |
| No PIE, static compression libraries and static libstdc++ | 17.7 | No: spdlog and prometheus-cpp load the shared one anyway |
| No PIE, with `-z keep-text-section-prefix` | 15.9 | |
| That, and `--icf=all` | 15.8 | No |

Of the first 5.7 MB, 2.0 MB is libcrypto's share (3.5 to 1.4 MB): the first `EVP_MAC_fetch` loads OpenSSL's provider tables.
The rest is libcurl's dependencies and heap.

The guess that static linking would shrink a process was wrong. The kernel maps 64 KB around each page that a process
touches, so scattered start-up code makes most of a file resident wherever it is linked. Keeping constructors and cold paths
apart from the other code helps for the same reason.
