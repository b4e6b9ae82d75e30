# An independent check of the upgrade and of a newcomer's path

The checker had written none of the upgrade's code, and built 0244dab and 34df209 from git.

## What the tests lacked

| Promise | Before | Now |
|---|---|---|
| Stores, etcd contents and map backups of 0244dab open | Recorded archives, with one split | The same |
| Those of 34df209 open | Only through rolling restarts, so never from etcd or the backups alone | `tests/s3/test_upgraded_data.py` |
| Old objects and uploads survive splits, index servers and garbage collection together | Nothing with index servers | The same file |
| The version rises under load beside a failed node | A node was killed, but had returned by then | The same file |
| Old programs work with the new library | Nothing | `tests/install/test_released_programs.py` |
| The installed package serves S3 through a failure | Only native requests | `tests/install/test_install.py` |

## Findings

- [A C++ program of 0.2.0 crashed with the new library](bugs/old-cpp-program-crashes-with-new-library.md). The old example ran, so a test of the examples alone would have missed it.
- [An old open upload could not be aborted or listed on full disks](s3-upload-conversion.md#full-disks).
- The units reload with `kill`, which a minimal Debian lacks. The package now depends on `procps`.
- The changelog omitted the removal of `held_old_nodes` and `kaskade_monitor_held_groups`. A comparison of both releases' JSON fields and metrics found them.

## What found nothing

| Check | Result |
|---|---|
| 42 rolling upgrades of 3 to 36 nodes in 3 or 4 racks, in a random order. A node of another rack is killed or paused for 1 to 35 s while a rack is down, starts or has just started; 16 runs also kill a monitor. Then come the gateways' switch, index servers, a split and another kill. | No native request of either release failed, at 300 a second each, and every history was linearizable. 76,000 steps of an S3 workload with open uploads matched its model, and all parts were freed in the end. 6 S3 requests were retried, having been addressed to the old gateway just before it stopped. |
| 4 full stops of each release, with its gateway killed during that workload; half without map backups, half with an empty etcd | The same model held. The listing of about 6,000 native keys, and the bytes of a twentieth of them, were unchanged. |
| Wrong orders: nodes before monitors, and a return of a rack and of all monitors to 0.2.0 at version 1 | No failed request |
| A forgotten gateway key | `finish-upgrade` warns, and S3's error names the key. Adding the file and SIGHUP repair it. |
| The shell blocks of 0.2.0's operations page, from the setup to the rolling restart, and of its client page, with the new programs | All succeed, and every old command and flag exists. `explain 0` then says that the group has been split. |
| `scripts/demo`, `cmake --install`, the C example and `scripts/package` in a clone, on a Debian 12 that had only git | All succeed. The first build took 50 core-minutes. The demo also passes on 2 cores. |
| 55 variants of the configuration and the key files, such as other line ends and a byte-order mark | 46 work, and 9 are refused with the cause: empty files, invalid TOML, and values of the wrong type |

## Under systemd

A minimal Debian 12 ran under QEMU without a network, with 3 monitors, 6 nodes in 3 racks and a gateway.

- A new installation by `docs/install.md` served S3 without a failed request through SIGKILL and SIGSTOP of a node, reloads and the start of index servers.
- The package of 34df209 was upgraded by the changelog's commands, with a node killed after the first rack. No native or S3 request of a slow loop failed, apart from the gateway's restart, for which the loop paused.
  Old C and C++ binaries then ran, and an open upload completed. All racks shared the machine, so the pattern of `systemctl restart` named one rack's nodes.

The emulator at times got less than one core. etcd then took seconds and nodes lost takeovers, so these runs say nothing about stalls.

## Not checked

Clusters of more than 36 nodes, or with more than a few hundred MB, were not upgraded. Neither the background sort of a large old store nor the conversion of millions of uploads was timed.
