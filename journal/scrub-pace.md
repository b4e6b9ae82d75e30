# The pace of the scrub

The scrub read 4 MiB/s whatever the store held, which is 14 days for 5 TB, and it did so on a busy disk too.

| Option | Verdict |
|---|---|
| An option for the rate | The operator would have to recompute it as the disk fills. Not built. |
| The capacity divided by the period | An empty disk of 20 TB would be scrubbed at 33 MB/s. Not built. |
| The stored bytes divided by the period, with 25% added, and at least 4 MiB/s | Chosen. Small stores keep their frequent passes. |
| Pause while clients send requests | A node that is never idle would never finish. Not built. |
| Wait three times as long as the step took | Chosen. It needs no signal from the node, and reacts to any load on the disk. |

Damage rarely affects one payload, so a pass that follows it runs at 32 MiB/s or more: 33.8 MB/s on 1 GB of 400 KiB objects in tmpfs.
The last step of a blob was charged a whole MiB, which halved the rate for blobs just over that size; it now counts its bytes.

The period is a target. A disk that needs more than a quarter of its time for the rate misses it, and so does a store of objects far below
4 KiB, each of which counts as 4 KiB. The effect on clients' latency has not been measured on a real disk.
