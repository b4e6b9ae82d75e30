# Status right after a failover

The README's example printed `NOT SERVING ALL GROUPS`, with 32 of 96 groups unavailable, a second after a rack lost power. A monitor
counts a group as unavailable until its new primary reports, and nodes postpone their reports by up to 0.8 s during a failover.
In three runs that polled every 0.27 s, the count stayed for one or two polls.

The test kills a rack, lists all keys, which proves that every group serves, and runs `status`.

| Option | Result |
|---|---|
| Show the monitor's count | Wrong in 8 of 8 runs |
| Report at once after peering | Not built: the reports would compete with every failover |
| If a group counts as unavailable, `status` waits up to 2 s for new reports | Right in 8 of 8 runs, measured with a limit of 1 s. Chosen. |

`status --json` does not wait. Programs poll it, and would make all nodes report during each failover.
