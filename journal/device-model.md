# A model of the device

## The problem

Nearly every figure came from stores that fit into the page cache. A full node caches about 0.01% of its bytes, and the development machine has one virtual disk, shared by all
nodes and by whatever else runs. The only injected cost was a delay for each sync, which a thousand random reads do not pay.

## Options

| Option | Verdict |
|---|---|
| A memory cgroup and `io.max` for each node | Real caching, but it needs root, limits only rates, and cannot tell a seek from a sequential read. Not built. |
| FUSE or a block device in user space | It would include the file system's own I/O. It needs root too, and a process for each node that costs more CPU than the node. Not built. |
| A preloaded library that delays `pread` | It cannot know what a small page cache would hold, and misses `sendfile`, `mincore` and `RWF_NOWAIT`. Not built. |
| A model in the process, under `File` | Chosen. All I/O of the store passes a dozen functions. It needs no privileges, and unit tests can assert its counts. |

The model has its own page cache, so the real files can be on tmpfs. That is also the fast way to an aged store: fill it without the model, let each node do at once what it would do in time, and restart the nodes
with the model. A million objects on three nodes take about 40 s. Saved images of stores were the alternative, but every format change would outdate them, and the history checker needs the preload's writes.

## What I got wrong at first

- A read with `RWF_NOWAIT` that misses is not free: Linux starts to read the range. I modeled it as free, and had planned to try the index block before the locator of [cold-layout.md](cold-layout.md). On a real
  kernel that would have cost the second read that the locator saves.
- The final read of every key took a seek for each key on the hard disk. `bench` now suspends the delays for it.

## Limits

It assumes that each file is contiguous, which flatters long runs on a fragmented file system. It serves requests in order, where a real hard disk reorders them and gains up to about twice the IOPS.
It costs CPU on the event loop: an `fstat` and a hash lookup for each page. No figure from it has been compared with a real device.
