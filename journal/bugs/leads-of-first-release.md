# Leads against release 0244dab

Independent model testers listed these. A model developer compared them with the present code, by reading only.

| Lead | Result |
|---|---|
| `SyncSurvivorSegments` misses a writeback error | The collector holds the file open until the sync ([failed-sync.md](../failed-sync.md)) |
| A blob of a wrong size counts as complete | Fixed ([changed-files-count-as-complete.md](changed-files-count-as-complete.md)) |
| Paused nodes never return with UDP blocked | Fixed ([node-cut-off-from-leader-stays-down.md](node-cut-off-from-leader-stays-down.md)) |
| Open fails after a monitor restarts without quorum | Fixed ([open-fails-without-etcd.md](open-fails-without-etcd.md)) |
| `MapFollower::MakeUpdate` builds a snapshot for each request | It keeps one for each epoch |
| `GetRemainder` restarts with an expired deadline | Each restart computes a new one |
| A duplicate node ID is refused late | The 5 s are `duplicate_node_timeout`, and the boot is not admitted meanwhile |
| `ChoosePass` starves groups under a throttle | Reproduced later, and fixed ([lost-payloads-starve-recovery.md](lost-payloads-starve-recovery.md)) |
| `KaskadeDiskNearlyFull` ignores other programs' data | True: it compares the free space with the store's own size, so a small store on a shared disk alerts late. Fixed ([disk-alert-ignores-other-programs.md](disk-alert-ignores-other-programs.md)) |
| `PrefetchTest.LoadsEachKindOfScan` fails rarely | Nothing new ([store-sorted-runs.md](../store-sorted-runs.md)) |
